# An accepted loss forgets pins

**Found by** the independent test of the operator's tools.

**How it showed.** After `accept-loss`, retention deleted a checkpoint that a lost entry had pinned.

**Cause.** Only the log has the pins.

**Fix.** Each checkpoint that is listed at the loss is pinned once hosts have found it. Pinning at once would keep those listed for ever that the lost entries had deleted.

**Test.** `a_checkpoint_that_has_outlived_the_commits_of_an_accepted_loss_is_pinned` in `crates/coordinator/core/src/checkpointing/tests/races.rs`.

**Cost and limits.** The operator has to unpin what is not wanted. By reading, a lost pin is still not made good if no host finds the checkpoint in a tier in which the old log lists it, as when only the lost entries had uploaded it.
