# One faulty machine gets every group's batches skipped

Ids: CONTROL-5.

**How it showed.** Under `grad_norm_spike_factor = 2`, one machine computed four times its gradient. Whole steps were skipped until the budget was spent, and the halt blamed the data.

**Cause.** A step beyond a limit, or one whose sum overflowed, was skipped without a second opinion.

**Fix.** Each group first computes the next one's batch. A wrong machine is evicted as in a sample, and the step is judged again without it.

**Tests.** `one_machine_that_trips_a_limit_on_spikes_gets_no_batch_skipped`.

**Cost.** A real spike takes one more pass.

**Attack.** A machine that got only its loss wrong still had every batch skipped (checks-a3). Hosts now report the loss of each pass, which changes the protocol, and after the checks each batch counts with its lower loss.
`one_machine_whose_loss_is_wrong_gets_no_batch_skipped` fails without that. Such a machine is not evicted, since its gradients are confirmed. Its steps each take a check, and the logged loss includes its figure.
