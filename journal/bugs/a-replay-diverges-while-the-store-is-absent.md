# A replay diverges while the store is only absent

Ids: known-32.

**How it showed.** Under `accept_divergence`, a run that had lost its disks waited 120 s for an absent store, replayed from step 0 and went on from other weights. The store's checkpoints were then never restored.

**Cause.** The wait for a store assumed that a replay gives the same weights, so that giving up only costs time.

**Fix.** A replay that differs from the log is dropped if the store has a checkpoint at or after that step. The run restores again, and from then on waits for an absent store without limit. `forget-store` ends the wait.

**Tests.** `an_absent_store_is_waited_for_before_a_replay_diverges`, which was expected to fail, and `a_store_that_an_operator_has_given_up_is_not_waited_for`.

**Cost.** Such a run stands still until the store is back or an operator gives it up. A run whose replay is exact waits no longer than before.

**Attack.** A second reader read the change and ran the simulator's seeds, but built no case against it.
