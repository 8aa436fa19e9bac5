# A run without a disk cannot be held

Ids: 9c8-sums-6. Found by the independent test of [the wait for a disk](9c8-K2-steps-commit-without-a-sum.md), which had caused it.

**How it showed.** With noisy kernels and all disks full, `hold --wait` did not return, and the state stayed `training`.

**Cause.** A hold waits for the step in flight. Only a stop gave up a step that no disk takes, and the state did not look at the disks.

**Fix.** The leader moves such a hold to the last committed step. Until then the state is `paused`, with the cause and the remedy.

**Test.** `a_hold_does_not_wait_for_a_step_that_no_disk_takes`.

**Cost.** A hold that names the very step that is stuck also takes effect one step early.
