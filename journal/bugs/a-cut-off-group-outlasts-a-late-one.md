# A cut-off group outlasts a late one

Ids: stalls2-d5. This bug is open.

**How it showed.** In the simulator, one of two groups was cut off from all other hosts while the other was late. The late one was evicted. The first then trained alone, and no group could join it until the cut healed.

**Cause.** [Only an exchange shows the cut](the-cut-off-group-is-kept.md), and the late group was evicted before one had. From the next commit on, the only copy of the state is behind the cut.

**Fix.** None yet. The leader would have to know that a group reaches the spares before it leaves that group alone, or give up the only live state and replay. Repair the network, or set `min_groups = 2`.

**Tests.** `a_group_that_is_cut_off_does_not_train_alone_because_the_other_was_late` is expected to fail.
