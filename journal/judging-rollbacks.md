# Judging rollbacks, and keeping stopped runs

## The problem

Every checker took a lost committed step for a breach. Once a run may [roll back](rolling-back.md), a checker that merely follows the log would accept any loss that the leader
chooses to write down. So each had to learn the rule itself, from the design and not from the code.

## What each checker can know

| Checker | Its evidence | So it checks |
|---|---|---|
| `spareline audit` | Histories, and a drill's faults | The batches, the digests, the store, rewinds and step 0. With the faults, also that no host had the state or the sum, or was given up in under 120 s. |
| `testing/outside` | The same, for the exact workload | That there is no rollback at all, unless a host computed wrongly. |
| `testing/promises` | What clients were told, and the files on the disks | Also saves, pins, stops and the end of the run, which no history shows. |

An operator may lift the bounds, so the history has `roll_back_ordered`. Without that event the audit would have to fail every such rollback, or pass all.

The promise check does not predict from its own faults whether a sum is lost. While all hosts are down it lists the sums' files. A first version looked in the wrong folder and found none,
which would have excused every rollback. It showed only because a round that removed every sum was followed by a replay from those sums. The older round that loses a lane's sums had the
same wrong path, and had never removed a file. It now fails if it finds nothing to remove. **A fault that is not seen to bite proves nothing.**

A rewind may go to a checkpoint that a rollback has abandoned, and so forward in the data. The checkers take the later of each group's two positions, or that state would see its batches twice.

Seed 730112 of `losses` replays some 1,600 steps from step 0, and had 120 s for it. It failed on a busy machine, and passed with 12 s to spare on a calmer one. After an announced wait for the store, each replayed step now adds
one step's time to the limit, so a replay that stalls or is slower than training still fails. In exchange the status must name `--from-store`.

## The main job

`test_main_job.py` could count samples from the log, but would then trust the log to say which steps survive. Its script keeps the count in the run's state, which goes back with the weights whatever the log says.
Before the fixes it failed twice: the pre-emption saved nothing, and then the replay halted.

## Stopped runs of earlier commits

`test_stored_runs.py` resumes whole folders that two earlier commits have stopped, of about 20 kB each.

| Where the known weights come from | Verdict |
|---|---|
| A stored tensor | It depends on the CPU that made it, and says nothing when it differs. |
| A replay with today's `BatchId` | A change to the order or the seeds would change the replay too. |
| A replay in plain PyTorch of the integers that the old commit's passes saw, also in ten steps past the stop | Chosen. |

The model uses elementwise operations and powers of two, so every CPU gives the same bits. AdamW's square root may round differently, so its tensor feeds no gradient and is compared within a tolerance.
