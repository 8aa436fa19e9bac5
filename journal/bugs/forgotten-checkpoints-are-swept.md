# Forgotten checkpoints are deleted when they turn up again

Ids: 9c8-ops-15. Found by the independent test of the operator's tools.

**How it showed.** After `forget-store`, the old checkpoints were recovered and copied back. The next save deleted them, a pinned one too.

**Cause.** `forget-store` put them on the list of retired checkpoints, which the sweep removes.

**Fix.** A checkpoint that only the store had is dropped from the catalog without being retired. The log then does not know it, so it stays.

**Tests.** `a_checkpoint_that_only_a_forgotten_store_had_is_never_swept`.

**Cost.** An operator removes such checkpoints by hand. The catalog has a new field, so that it still knows that the run has had a checkpoint.
