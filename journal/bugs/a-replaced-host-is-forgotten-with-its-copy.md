# A host that was replaced unheard is forgotten with its copy

Ids: restores-e1.

**How it showed.** In simulator seed 60032373 at commit 1a5f0eb8, a new leader gave away the slots of two live hosts that had yet to reconnect. The other hosts of their rank then crashed.
The leader restored a checkpoint half a second later, although the two had that rank's state. No commit was lost.

**Cause.** A silent host that may have a lane's last copy is waited for. The leader knew its rank from its slot or from its report, and such a host has neither.

**Fix.** The log's record of a host keeps the rank that its process last lost, with the run's position at that time. While the run has not moved, a host that this leader has never heard counts as a possible copy of that rank.
That also holds after another change of leader.

**Tests.** `a_host_that_lost_its_slot_unheard_is_waited_for_if_it_has_the_last_copy`, which restores without the fix. The seed passes.

**Cost.** If such a host is dead, the restore comes up to `outage_s`, 15 s, after the leader's start, as for any silent host. A snapshot of the log has one more optional field.

**Attack.** A second reader staged 27 cases: three shapes, up to two more changes of leader, and a host that returns after 8 or 13 s or never. Every run went on within 19 s, and none with groups of two restored while that host lived.
With two groups of one host and no further change of leader, the run still restores after about 4 s, because all hosts that the leader has heard have restarted. That is known-46, a cut that looks like a blackout.
After a further change of leader the run waited without the fix too, so only the first half of the test shows the fix. By reading, a slot that changes hands in a commit is noted with the new position, and a stale note can only cost the wait.
