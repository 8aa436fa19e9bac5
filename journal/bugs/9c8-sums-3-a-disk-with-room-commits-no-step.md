# A disk with room commits no step

Ids: 9c8-sums-3. Found by the independent test of [the wait for a disk](9c8-K2-steps-commit-without-a-sum.md), which had caused it.

**How it showed.** With noisy kernels and 94 MB of 400 MB free, a model of nine weights never committed step 1.

**Cause.** Sums left a quarter of the disk free, or 4 GiB. That floor dated from when a commit could do without its sum.

**Fix.** The floor is a quarter of what was free without the host's sums, or 4 GiB. It falls only while the host has no sums, so hosts that share a disk do not lower it for each other.
If other data fills the disk later, the run saves and frees its sums, and then the floor falls.

**Test.** `a_disk_that_other_data_has_nearly_filled_takes_sums_once_the_old_ones_are_freed`.

**Cost.** Sums now take a part of a nearly full disk, also with exact kernels.

**What is left.** A disk without room for eight shards still takes no sum. A single host without a spare cannot save, so its floor falls only when it restarts.
