# `sync_gradients` is true in every micro-batch

Ids: 9c8-trainers-12. Found by the independent test of the connectors.

**How it showed.** A penalty under `if self.accelerator.sync_gradients` counted five times with five micro-batches, and the weights differed from DDP's.

**Cause.** The trainer's own loop sets the flag before each micro-batch, and ours did not.

**Fix.** Ours sets it too.

**Test.** `test_only_the_last_micro_batch_syncs_its_gradients`.

**Cost.** None.
