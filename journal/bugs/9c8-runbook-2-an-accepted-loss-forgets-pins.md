# An accepted loss forgets pins

**Found by** the independent test of the operator's tools.

**How it showed.** After `accept-loss`, retention deleted a checkpoint that a lost entry had pinned.

**Cause.** Only the log has the pins.

**Fix.** Each checkpoint that is listed at the loss is pinned once hosts have found it. Pinning at once would keep those listed for ever that the lost entries had deleted.

**Test.** `a_checkpoint_that_has_outlived_the_commits_of_an_accepted_loss_is_pinned` in `crates/coordinator/core/src/checkpointing/tests/races.rs`.

**Cost and limits.** The operator has to unpin what is not wanted.

**A second way.** The lost entries had uploaded the pin and taken it off the disks, where alone the old log listed it. Nobody found it, so it expired and was swept. The same followed if the store was down at the first look.
Hosts now look for it in the store too, until that answers, and retention waits. The test is `a_pin_that_only_the_lost_commits_had_uploaded_is_found_in_the_store`.
No look is made for a copy that the old log has retired from the store or labelled as damaged.
