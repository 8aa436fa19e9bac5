# One lost group stops a run whose disks have room

Ids: 9c8-history-1. Found by the independent test with a recorded load. [The wait for a disk](9c8-K2-steps-commit-without-a-sum.md) had caused it.

**How it showed.** One of two groups with noisy kernels was killed. No step committed again, with 103 MB free on each disk and sums of 4 MB.

**Cause.** The room kept for checkpoints doubled for a lone group, although its checkpoint takes no more of a disk than that of two. And the other group could not [return without a commit](9c8-history-7-no-machine-leaves-a-run-without-a-disk.md).

**Fix.** A checkpoint counts as at most one state. Once a run has waited for a disk, a sum gets the usual rule only if freeing the older sums could meet it. Otherwise it leaves room for one checkpoint, and if there is none, it only has to fit.

**Not chosen.** Dropping the reserve for every first copy would let sums take the room of the save that frees them. A run with exact kernels never waits for a disk, so it keeps the whole reserve.

**Test.** `a_vital_sum_is_taken_whenever_it_fits_but_older_ones_make_way_for_a_checkpoint`.

**Cost.** On such a disk the run waits once, for a second or two, and again after each restore. The round and the run state have a new field.
