# One flat loop runs every pass

## The problem

`run.py` was the most edited file of the project, and the next changes (a cheaper step, passes made of micro-batches, a fourth
trainer) all had to go through it. It had 1,206 lines. `Run` had 44 fields and `Trainer` 34.

- A pass could come from any of a dozen nested generators. Several arranged theirs by overwriting fields of `Run` (`_warmup_id`,
  `current_step`, `_owed`), and `run.step` worked out which kind it was in from `_connection`, `findings`, `_waiting` and the
  identity of a `BatchId`.
- The checks of a script were handed a function that ran the body, and steered the step through the flag `must_repeat`.
  `Trainer.finish` mixed their verdicts with the digest and the gradient, so neither could be moved without the other.
- The integrations used private members of `Run` in 12 places.

## The options

| Option | Outcome |
|---|---|
| Delete the checks that read the source, 3,160 lines | Tried twice. With them blinded, a counter that matters only later gave 17 steps of wrong gradients and exit status 0. To refuse every changed value instead failed 149 of 244 tests, 67 of them by refusing a sound script. |
| Keep the generators, and split the file | Not built. Each generator would still need the fields of all others. |
| One class for each kind of pass, with `begin`, `step` and `end` | Not built. A usual step would again be spread over several files. |
| One loop, an enum of stages, and parts that own their state | Chosen. |

## The decision

`training/loop.py` has the only `yield` that reaches the script. A `Stage` decides what `run.step` does and what follows the body.
A `Pass` is a value. What must outlast a pass, such as the other groups' wait, sits in one `ExitStack` that ends with the task.

The checks moved to `checks/` with their logic unchanged. The loop sees an `Observer`, which raises or returns a `PassRequest`.
`Trainer.finish` returns the facts (`PassResult`), and the observer judges them afterwards. The integrations get an `Adapter`.

| | Before | After |
|---|--:|--:|
| Lines of `run.py`, with its docstrings | 1,206 | 318 |
| Lines of `trainer.py` | 717 | 389 |
| Fields of `Run`; of `Trainer`; of `Loop` | 44; 34; none | 4; 16; 16 |
| Private members of `Run` in the integrations | 12 | 0 |
| Python calls in one step (8 tensors, AdamW, a stub for the host) | 1,629 | 1,622 |

None of this makes a step faster. The first version made 7 calls more than the old loop, because the observer is a layer. A property
that became a field, and going straight from a step to the next task, left 3 more. `halting` as a class in place of a generator saved 12, and an owner for the settings cost 2.

## What did not go as planned

- **Five events were too few.** The plan had warm-up, before and after a pass, after a commit, and close. But the checks look at
  different moments for a reason. Variables are compared before the batch is loaded, modes at the return of `run.step` and again at the
  body's end, and a digest before the host is told it. To merge those would have changed what is refused, so there are ten.
- **The probes stay generators.** "Run a pass, compare, perhaps run three more" is a sequence, and as a state machine it would be
  several times as long. They now yield requests in place of batches, and can reach nothing of the loop.
- **A probe changes the process for its pass**, as with a fake process group. Nested generators undid that by themselves when the loop
  raised. The flat loop has to throw the error into the probe, which is why `WarmUp` is a context manager.
- **`Run.train` must call the step function itself.** `parallel/reads.py` tells the script's reads of a tensor from Spareline's by that
  frame. So only the verdict on an exception moved into the loop.

## Room for what comes next

- The digest and its moment belong to `state/known.py`, `Trainer.finish` and `Trainer._apply_here`. The checks only get its value.
- A cheaper check for edited gradients changes `checks/gradient_edits.py` alone. `Batch.AGAIN` already repeats a pass before the vote.
- For micro-batches, `Feed.pass_for` makes the `Pass` from the task, and `Loop.passes` yields it. Nothing else looks at a batch.
