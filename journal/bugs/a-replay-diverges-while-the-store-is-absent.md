# A replay diverges while the store is only absent

Ids: known-32.

**How it showed.** Under `accept_divergence`, a run that had lost its disks waited 120 s for an absent store, replayed from step 0 and went on from other weights. The store's checkpoints were then never restored.

**Cause.** The wait for a store assumed that a replay gives the same weights, so that giving up only costs time.

**Fix.** A replay that differs from the log is dropped if the store has a checkpoint at or after that step. The run restores again, and from then on waits for an absent store without limit. `forget-store` ends the wait.

**Tests.** A [rollback](../rolling-back.md) has since replaced the divergence, and `a_checkpoint_in_an_absent_store_is_waited_for_without_limit` holds the wait.

**Cost.** Such a run stands still until the store is back or an operator gives it up. A run whose replay is exact waits no longer than before.

**Attack.** A second reader read the change and ran the simulator's seeds, but built no case against it.
