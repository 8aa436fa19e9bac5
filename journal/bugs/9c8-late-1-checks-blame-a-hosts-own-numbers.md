# Checks halt a sound script over its loss or its buffers

Ids: 9c8-late-1. Found by the independent test of the fixes.

**How it showed.** Three groups halted with "different gradients" if `run.step` got a running mean that `host_local` names, or if a buffer held a time in every fifth step. A diagnostic buffer with an occasional NaN got 7 sound batches skipped in 20 steps.

**Cause.** The fix of 9c8-tally-4 trusted two warm-up passes of one batch to show that these numbers follow from any batch.

**Fix.** A script that calls `host_local` reports neither number. The norm and the test for a NaN cover only `running_mean` and `running_var`. A new NaN in another buffer changes the compared number.

**Test.** `test_the_loss_is_compared_unless_it_may_be_a_hosts_own`, `test_another_buffer_may_hold_a_time_or_a_nan`.

**Cost, and what stays.** A faulty machine's NaN in another buffer is caught only by a sample, and its finite error there never. A loss that includes a coarse clock is still compared.
