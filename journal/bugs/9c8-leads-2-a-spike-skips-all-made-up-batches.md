# A spike skips all batches that its step makes up

**Found by** the independent test of everyday scripts, as a lead.

**How it showed.** With `loss_spike_factor`, one spiking batch in a stream's last step had 8 batches skipped in one run. In another, 82 would have exceeded the budget, and the run halted. The limits on the gradient's norm did the same.

**Cause.** A step beyond a limit skipped all of its batches, and a step that makes up batches may have hundreds.

**Fix.** Such a step skips only the batches that are beyond the limit themselves. A batch counts with the lowest loss that any group has got from it. If no batch is beyond the limit, all are skipped, as in any other step.

**Test.** `a_spike_in_a_step_that_makes_up_batches_costs_no_other_batch`.

**Limits.** In a step that spikes, a sound batch whose own loss exceeds the limit is skipped too. A sum that overflows still skips the whole step.
