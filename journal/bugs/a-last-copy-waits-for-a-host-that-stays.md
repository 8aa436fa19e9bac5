# A last copy waits for a host that stays

Ids: steady-a4. This bug is open.

**How it showed.** In seed 71018088 both hosts of a run without a store were drained, and one found its copy of a pinned checkpoint damaged. The other left the training and was never dismissed. The run went on with one group, and nothing was lost.

**Cause.** `move_shards_off_leavers` copies shards only to hosts that are not leaving, even when another leaving host has to stay for the quorum. That file is as it was at 51cc3b88.

**Fix.** None yet. A shard with one holder could be copied to another leaving host if no host stays.

**Tests.** `a_last_copy_moves_to_a_draining_host_that_the_quorum_keeps` is expected to fail.
