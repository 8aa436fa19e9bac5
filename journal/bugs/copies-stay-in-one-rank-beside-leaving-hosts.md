# Copies stay in one rank beside hosts that cannot leave

Ids: seeds-f3.

**How it showed.** In seed 80011374 at 17f4196f, four of six hosts had got SIGTERM, and trained on because the quorum needed them. One copy of a shard rotted, and the other two were in one rank for good.
The loss of that rank's disks would have cost the checkpoint, if no store had it.

**Cause.** The repair leaves a shard that a leaving host has to the code that moves shards off such hosts. That code gave a further copy only to hosts that stay, and all of those were in the same rank.

**Fix.** If no staying host can take a copy, and no two copies are apart, any host that is far enough takes one, even if it is leaving. A stop does not do so, and neither does a shard that no staying host has, so the end of a job makes no more copies than before.

**Tests.** `a_damaged_copy_is_made_again_on_a_leaving_host_if_no_other_is_far_enough`.

**Cost.** A leaving host may wait for that copy, for at most ten seconds after a SIGTERM. If its taker goes first, the copy is made again.

**Attack.** In 32 staged runs of its author, all hosts but one got SIGTERM, and every shard of one host rotted at once or later. Nine failed before the fix, and none after it.
A second reader ran 40 more, with drains and with SIGTERM. Just after the rot, a possible taker's disk filled, rotted or was lost, or the leader died, or the run was stopped. No promise was broken, and no copies stayed in one rank.
One run paused, rightly: the crash had broken its quorum, so the hosts that had got SIGTERM left. By reading, the copies cannot go round for ever, since a new one is made only while no two are apart.
