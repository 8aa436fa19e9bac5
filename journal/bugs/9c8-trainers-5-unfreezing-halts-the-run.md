# Unfreezing at an epoch's start halts the run

Ids: 9c8-trainers-5. Found by the independent test of the connectors.

**How it showed.** A hook unfroze a backbone in the third epoch, as the guide allows, and the run halted there.

**Cause.** The backbone was frozen when the connector built the `Run`, so the exchange had no room for its gradients.

**Fix.** If a hook, or a function that it calls, sets `requires_grad` or calls `unfreeze`, the `Run` is built with all of the optimizer's parameters trainable. The flags are then put back.

**Rejected.** Doing so for every script. Many give the optimizer a backbone that stays frozen, and would exchange its zeros in every step.

The first form also changed the exchange of a run that an earlier version had stopped, which then refused every host. So a file beside the records marks the runs that began this way.

**Test.** `test_a_layer_is_unfrozen_at_the_start_of_an_epoch`.

**Cost.** Such a script exchanges all of the optimizer's parameters from its first step.
