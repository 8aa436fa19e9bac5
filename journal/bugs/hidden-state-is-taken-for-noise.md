# Hidden state is taken for noise

Ids: samples-b1. samples-b2 is open.

**How it showed.** From step 5 on, each pass multiplied its inputs by the next number of an `array.array`. After a kill the job ended with status 0 and other weights.

**Cause.** Each host differed from its own earlier result, and the leader took any such difference for the kernels' noise, whatever its size.

**Fix.** Noise is small and has no direction (`leader/review/noise.rs`). The step is retried while all repeats move the norm one way, or while two groups differ from themselves by over 25% of their whole gradient. After six retries the run halts.
A difference of over 25% is never excused by the noise of earlier steps, but only after three retries. With the remembered noise, one low measurement excused everything from then on.

**Not built.** Noise that begins late is not suspect. A run may have had no check before, and a router's near ties can begin at any step.

**Tests.** `passes_that_drift_or_differ_widely_are_not_taken_for_noise`, and `test_state_that_each_pass_advances_is_not_taken_for_noise`, which was the expected failure.

**Cost.** Real noise moves one way by chance, so measuring it takes a second retry in up to half of the cases. Kernels that change a whole gradient by over 25% halt the run, unless `tolerance` is raised or `sample_share` is 0.

**Attack.** Only by its author, with 2 to 6 groups and 20 seeds for each of five shapes. All 100 runs with a drift of 3% a second halted before a commit. So did 99 of 100 with random factors of up to three, and the last halted one step later.
None of 100 runs with noise of 5% halted. But with six groups, 8 of 60 such runs evicted a sound host, also without this fix: two repeats had been close by chance. A conviction that is within a hundred times the measured noise now waits for three retries,
and 1 of those 60 runs still evicts one (`noise_that_is_first_measured_too_low_seldom_costs_a_host`). With twelve groups, 6 of 60 do.

**Still open: samples-b2.** A value that makes the passes differ a little, and in no direction, gives the same results as noisy kernels could. No rule on the results can halt the one run and spare the other.
