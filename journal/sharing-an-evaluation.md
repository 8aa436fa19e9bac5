# Sharing an evaluation

2027-01-08

**Problem.** The main group evaluated alone while all others waited. With four groups, an evaluation of 2.0 s under DDP took 8.1 s. With 48, one of 30 s would take 24 minutes.

## How the results meet

Only the last of these was built.

| Option | Verdict |
|---|---|
| Each group evaluates its share in the next pass, and passes the result as `stats` | It needs no protocol, and takes DDP's time. But an absent group's share is missing, and after an eviction the others redo only the exchange. The last step has no next pass, and the total comes when the evaluated weights are gone. |
| The groups read each other's results from their key-value stores | Every group connects to every other. A host learns of a loss only from the next round, which the last step lacks. |
| The log lists each part, and the total | A replay would have the total without evaluating. But an update would wait for the leader, and the run state would grow with every evaluation. |
| **The leader deals the parts, and adds them up in memory** | One request and one notice. The leader knows who is alive, also after the last step. Only a part's first result counts, so it can deal one again on a mere suspicion, and a new leader starts afresh. |

Nothing new keeps the weights in place. A group that lacks the total computes no gradient, so no step commits without one. What the main group then does with it [is owed](what-follows-a-step-is-owed.md) as before,
and the next owner has the total already. A result counts only beside those from a state with the same digests.

**The failure detector is unchanged.** A group that waits takes over any part that has been silent for 5 s. So it goes on to its pass, and the hung group is late like any other.

## Acting on the total

The step function gets it with that step's `Commit`, so it can stop or save at that step. The state cannot change by it then: a standby applies the step without evaluating, and so does a replay.
So every batch of the next step carries the total as a statistic, and `on_step` reads their mean. A scheduler on plateau thus acts one update late. A second callback before that update would mend that,
but would need every check and every rule of a resync that `on_step` has.

## What it gains

`python benchmarks/evaluation.py`, with four groups on three cores of a busy machine, and a model that sleeps. Each figure is the median of five evaluations.

| | Seconds | Range |
|---|--:|--:|
| DDP | 2.04 | 2.02 to 2.05 |
| The main group alone | 8.15 | 8.11 to 8.24 |
| `run.evaluate` | 2.10 | 2.05 to 2.36 |

The number of parts does not follow the groups that are present, so that a fault cannot change a result. One absent group therefore doubles the time, unless `parts` is larger.

## The trainers

They decide by themselves when to evaluate, so they call the same code from there, and any number of groups may. Each shares only what is a sum.
Hugging Face's loss is a mean of the batches' means, so the parts have the very batches of one process. Under Lightning every group runs the first batch, which shows what is logged, and creates the places for the totals.
`compute_metrics` needs all predictions in one process. They can be gigabytes, which the leader should not carry, so such an evaluation is not shared.

## Wrong guesses

- We expected a main group that hangs in its part to be handled by the rule for owed work. That rule left the step to the late owner, since the quorum needed the other group, and the total was never logged.
  An owner that is still in the evaluation has not begun that work, so it now always loses the step.
- The leader remembered who was in an evaluation. A group that hangs there asks a new leader nothing, so its step was again left to it. The host now reports that.
- A part was dealt again without limit, so one that killed its process took every group, and again after each restore. Like owed work it now gets three tries, across restores.
  A halt would let three faults of machines stop the run. Exceptions do not count, since they halt it anyway, on the weights that are to be evaluated.
- A total may be NaN, which a step must not carry. It travels as two flags.

## A logger, and a dead worker

- **A logger that took 2 s to open evicted each main group in turn.** A grace in the first step alone misses a logger that opens at its first interval. A grace in every step would make any hang there cost 10 s more, for good.
  So it holds for a process's first 100 steps as the main one, from its first look at `run.is_main`, and ends after 10 s. What is slower is then treated as before.
- **A dead loader worker cost up to two evictions.** PyTorch raises it from a signal handler, in whatever code is running, and then again in the loader. It now raises only in a load, which starts new workers and tries again.
  Eight kills among three groups with steps of 0.5 s evicted nobody, and the longest step took 0.8 s.

## Two limits that stay

**A lost main group costs a plain loop two passes.** The code after `run.step` is the rest of a function, which only a pass reaches. The pass that is waiting has read the next step's number, so it cannot serve.
The leader cannot know whether a dead owner had work to do, or had done it: the process may die between its last write and its report. So at least one more pass is needed, and a pass has no bound.
To keep the first gradient would halve the cost, and would not close it. `run.on_takeover` needs no pass for the work. `a_main_group_that_dies_at_its_commit_costs_under_30_s` is expected to fail.

**A trainer's save that hangs holds all groups for `user_code_s`.** Take a save that is silent for ten minutes and then ends, and one that never ends. They look alike for 30 s, so the run must treat both alike.
If it goes on without a repeat, the second loses its checkpoint. If it repeats the save, the first has two writers, and a save that is always silent holds the next group as well.
Only the script knows its limit, and `user_code_s` is where it says so.

## Tests

`python/tests/test_evaluate.py` kills and hangs real processes in a share, also sharded, at the quorum and in the last step, and kills the leader. `test_trainer_evaluations.py` compares with the plain trainers.
`leader/evaluations.rs` has the dealing's own tests. The simulator's scripts do not share evaluations.
