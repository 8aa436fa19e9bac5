# A timer in `stats` loses committed steps

Ids: 9c8-sums-2. Found by the independent test of [the wait for a disk](9c8-K2-steps-commit-without-a-sum.md).

**How it showed.** With exact kernels, a measured time in `stats` and full disks, a power cut rolled back ten steps, some of them exported.

**Cause.** A step committed without a sum if its gradient repeats, but a replay also demands the same loss, statistics and buffers.

**Fix.** The warm-up's repeated pass compares those too. If they differ, each pass says `extras_may_differ`, and its step waits for a disk. `may_be_noisy` would have widened the checks' tolerance.

**Test.** `test_a_timer_in_stats_is_reported_but_widens_no_tolerance`.

**Cost.** Such a run stands still while no disk takes its sum, as a noisy one does.

**What is left.** A value that is the same in both warm-up passes and differs later, such as a coarse clock, is not noticed.
