# A last copy waits for a host that stays

Ids: steady-a4.

**How it showed.** In seed 71018088 both hosts of a run without a store were drained, and one found its copy of a pinned checkpoint damaged. The other left the training and was never dismissed. The run went on with one group, and nothing was lost.

**Cause.** `move_shards_off_leavers` copied shards only to hosts that were not leaving, even when another leaving host had to stay for the quorum.

**Fix.** A shard that only one leaving host has, and that the store lacks, is copied to another leaving host if no staying host can take it.

**Tests.** `a_last_copy_moves_to_a_draining_host_that_the_quorum_keeps` was an expected failure.

**Cost.** A shard may be copied again when its new holder leaves.

**Attack.** A second reader read it beside a stop's lone checkpoint, and found that the same function could [complete one inside a domain](the-last-host-to-leave-cannot-save.md).
