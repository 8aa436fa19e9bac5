# A run from the store passes over samples

Ids: trainers-d1. The fix of [titan-3](a-run-from-the-store-repeats-the-samples.md) had left it.

**How it showed.** With another data-parallel size or batch size, a run from the store did not train on the batches that absent groups had left, nor on the samples up to its own next whole step. Nothing said so.

**Cause.** It could only begin at a batch's number, and took the first one after the furthest shard.

**Fix.** The state keeps how far each earlier shard had come (`Redealing`), and `BatchId.indices` gives the unused samples first, as a resize does. The numbers, and so the seeds, still begin after the earlier run's.
A function that does not call `indices` cannot be dealt anew, and now warns.

**Tests.** `test_the_batches_that_absent_groups_had_left_come_first_in_another_shape` and the test after it. `test_a_dataset_goes_on_with_another_batch_size` expected that samples 10 and 11 are passed over, and now demands them.

**Cost.** The state and each `BatchId` have a number for each shard of each earlier shape.

**Still open (trainers-d5).** The manifest of a run that was resized has only the first batch after all used ones. So what that run had not yet made up for still waits for the next epoch, without a warning.
A fix would put each resize's `used` into the manifest in place of `undealt_batches`, and make a `Redealing` of each. That has not been tried. `test_open_bugs.py` has its expected failure.

**Attack.** Only by its author, with five runs in a row that differ in groups, ranks and batch size.
