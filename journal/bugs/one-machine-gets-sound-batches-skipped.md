# One faulty machine gets every group's batches skipped

Ids: CONTROL-5.

**How it showed.** Under `grad_norm_spike_factor = 2`, one machine computed four times its gradient. Whole steps were skipped until the budget was spent, and the halt blamed the data.

**Cause.** A step beyond a limit, or one whose sum overflowed, was skipped without a second opinion.

**Fix.** Each group first computes the next one's batch. A wrong machine is evicted as in a sample, and the step is judged again without it.

**Tests.** `one_machine_that_trips_a_limit_on_spikes_gets_no_batch_skipped`.

**Cost.** A real spike takes one more pass. Checks compare gradients, so a machine that gets only its loss wrong is not found.
