# A host that was replaced unheard is forgotten with its copy

Ids: restores-e1.

**How it showed.** In simulator seed 60032373 at commit 1a5f0eb8, a new leader gave away the slots of two live hosts that had yet to reconnect. The other hosts of their rank then crashed.
The leader restored a checkpoint half a second later, although the two had that rank's state. No commit was lost.

**Cause.** A silent host that may have a lane's last copy is waited for. The leader knew its rank from its slot or from its report, and such a host has neither.

**Fix.** The log's record of a host keeps the rank that its process last lost, with the run's position at that time. While the run has not moved, a host that this leader has never heard counts as a possible copy of that rank.
That also holds after another change of leader.

**Tests.** `a_host_that_lost_its_slot_unheard_is_waited_for_if_it_has_the_last_copy`, which restores without the fix. The seed passes.

**Cost.** If such a host is dead, the restore comes up to `outage_s`, 15 s, after the leader's start, as for any silent host. A snapshot of the log has one more optional field.

**Attack.** Only by its author.
