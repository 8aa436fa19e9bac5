# A run from the store continues, or takes only the weights

## The problem

`--from-store` was the only way to recover from lost coordinators or to change the number of ranks, and also the way to fine-tune. It took the weights, the optimizer and `state`,
counted its steps from 1, and guessed for the schedule and the data whether to go on or to begin anew.

A script with the documented recipe `lr = rates[run.current_step - 1]` showed what that costs. Every gradient was 1 and the rate of step n was n. Stopped after 6 of 12 steps and
started from the store, it trained 12 more steps from the first rate, and moved the weight by 99. A plain restart moves it by 78. The status was 0, and there was no warning.
A body that chose its samples by the step repeated them, unless three to seven extra warm-up passes caught it. [No such test can be complete](bugs/scripts-that-choose-their-own-samples.md),
since a table of samples and a schedule look alike. But the operator knows which of the two things is wanted.

## The options

| Option | The weight moves by | Verdict |
|---|--:|---|
| Count from 1, and probe the script for what follows the step | 99 | The earlier design. Each probe left a narrower case behind it. |
| Go on with the origin's step numbers in the log | 78, by reasoning | Not built. Restores, the step log, a batch's number and every checker take step 0 for the start, and a rewind would still part steps from updates. |
| Keep the log's numbers, and hold the origin's count of updates in the log | 78 | Chosen. |

Rewinds had already parted a step's number in the log from its number for the script. The origin's count is one more term in that difference, `Round::unused_steps`, which is now signed.
So `steps=`, `run.current_step`, the seeds of updates and the trainers' counters all follow with no code of their own. `--weights-only` has the count 0 and takes only what the model's `state_dict` has.

Each manifest now has its count of updates. For one that lacks it, the count follows from the rewinds in `run.json`. Each rewind is also a step without groups in the manifest's own step log,
so a record that is stale or gone is noticed, and refused only if it matters.

## Nothing begins anew by itself

Where the earlier design fell back with a warning, a continued run is refused, and the hint names `--weights-only`: another optimizer, rate or schedule, other data, another seed that shuffles it, and
`steps=` or epochs that are already over. A fallback would let a fine-tuning command of the old kind train fewer steps than it asks for. Going on with other data is a real need, as in a second phase of
pretraining, and `skip_checks("new-samples")` declares it.

With `epochs=` and another global batch, the count of steps goes on but an epoch has another length. Half an epoch at 8 samples a step, continued at 4, would end after 1.25 epochs. That is refused too.

What is lost: a new rate with the old moments now takes a continued run, a stop and `--new-settings`.

## What each part gains

| Change | By itself |
|---|---|
| The count of updates | The case above ends at 78. A body that samples by the step gets the steps 4 to 6, and not 1 to 6. |
| Deleting the probes of the step | No extra passes before the first step, about 220 lines, and one name of `skip_checks`. |
| A stream's body sees its batch's number in the whole chain | Dropout goes on with new masks. Before, only the data went on, and the seeds of steps 1 to n came again. |
| Streams with epochs go on | They used to be read again from the beginning. |

## Stored runs

An origin that was stored without `takes` keeps its meaning. We had hoped to delete the test of whether a schedule would run out. But such a run must rebuild its step 0 bit for bit if a restore finds no checkpoint,
and a wrong guess would halt its replay, or go unnoticed if no step had committed. So those rules are frozen in `training/recounted.py`, which no new run reaches.

The first checkpoints of manifest format 2 note neither how the ranks read their data nor which batches were skipped. `data/unnoted.py` takes the ranks to have read as the new run's do if the model is divided alike, or
each its own batch if every parameter was split by rows. It warns, because a skipped batch makes its group repeat one.

## What a review tried

It found nothing wrong with tied weights, with layers that the new script freezes, or with a changed non-persistent buffer, tensor or number of the model, as for another rotary base. Each held with and without `--weights-only`.
