# An integer clock in `stats` loses committed steps

Ids: 9c8-history-3. Found by the independent test with a recorded load.

**How it showed.** With exact kernels, the time in milliseconds in `stats` and full disks, a power cut rolled back 15 steps.

**Cause.** [The warm-up's comparison](9c8-sums-2-a-timer-in-stats-loses-steps.md) rounded both values to the same float32, so steps committed without a sum.

**Fix.** A step with any `stats` waits for a disk. An exact comparison would still have missed a clock in seconds.

**Test.** `test_a_timer_in_stats_is_reported_but_widens_no_tolerance`.

**Cost.** A run with exact kernels whose statistics do repeat now also waits while no disk takes its sum, as a noisy one does. `stored_sums = "trailing"` trains on.
