# A batch size changes only by a schedule

## The problem

`BatchId.indices` multiplied the batch's number by the present size. A batch function that asked for 2, 4 and then 8 samples, for ten steps each in two groups, passed over 200 of the first 480 samples,
with status 0 and no warning.

## The options

| Option | Verdict |
|---|---|
| Add up the sizes that each group has asked for | A check, a replay and a spare load a batch without having seen those before it. The sums would have to be in the log. |
| A schedule by the step | A group that has sat out has another batch number at that step, so a batch's place would depend on the faults. |
| A schedule by the batch's number | Chosen. All groups' batches of one number have one size, so the places are a pure function again. The same ramp passes over 0 samples. |

A group that has been absent reaches each size later than the others. In a run from the store with another shape, each batch is one of the earlier run's unused ones, with the size that it would have had there.
So the ramp stays where it was in the samples.

## Refusing a change without a schedule

`indices` notes its calls while a batch is loaded and during a pass. Datasets are told apart by their lengths, because a mixture has a size for each.

- Comparing with the process's previous batch misses a change at a restart or on a replacement.
- Comparing with the warm-up's batch 0 catches that. But it misses a dataset that comes in later, and a schedule whose past has been edited.
- Loading the previous batch again would catch the first of those, but one rank alone would then enter a batch function's collectives. It was not built.
- A fact of the run, as the loader's batch size is, would forbid the very edit that the refusal asks for.

So each host keeps the sizes that it has used and its latest batch. Checkpoints and resyncs carry that outside the digest, and a host that has no such record compares with its warm-up.
The record is only as new as the passes of the host that saved it.

## What a review found

- **An edit for batches between that record and the end of the log was not noticed.** After a blackout, a change ten batches past the checkpoint passed over 72 samples, with status 0.
  Now a record from another host is held against every batch before the one that is asked for. That alone would also refuse an edit that was made in time, if the run later goes back to an older checkpoint.
  But the script is then unchanged, so the new processes first repeat the last logged passes, and other samples would show in their gradients. A pass that is compared therefore skips this rule.
  What is left is a needless halt, if such a restore has no pass to repeat, as after a rewind or a second edit. The schedule in the log would end that, at the price of a new entry.
- Two schedules for one length that begin alike were taken for one, and then refused. Each batch now keeps all that it has asked for.
- A curriculum that passes another length in each batch added one record for each step. The latest 1,024 are kept.
- A second size that first appears in a later batch, for the same length, is still refused. It cannot be told from one of two equal sizes that has changed.
