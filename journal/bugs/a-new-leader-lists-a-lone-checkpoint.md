# A new leader lists a lone checkpoint

Ids: sums-d5.

**How it showed.** In seed 40004528, all coordinators restarted, and the leader then changed again. One of two hosts found the new leader, trained the last steps alone and saved.
The leader listed that checkpoint [with one holder](the-last-host-to-leave-cannot-save.md) 0.75 s after it had taken office, while the other host was healthy and still looking for it.
Such a checkpoint counts only once the store or a second host has it, so nothing wrong is promised.

**Cause.** `may_store_be_second_copy` waits only for the hosts that count as living, and a new leader does not count one that it has yet to hear.

**Fix.** The store stands in only once every host that is neither dismissed nor leaving is alive or has been away for `outage_s`. A new leader counts that from its election.
An earlier attempt waited while a host was `Awaited`. That state lasts only for the heartbeat timeout of 0.7 s, and the seed listed its checkpoint just after it.

**Tests.** `a_new_leader_waits_for_the_host_that_could_take_a_second_copy`, which ran that seed and is now staged. The seed passes too.

**Cost.** If the only other host has just died, such a stop takes up to 15 s longer. Hosts that have left after SIGTERM cost nothing.

**Attack.** A second reader found nothing. Seeds 60014952, 60042099 and 60081637 failed in the same way before the fix. In each, a leader listed the last checkpoint within 1.4 s of taking office.
With only this condition taken out they fail again, and with it the checkpoint is listed 0.15 to 0.6 s later, with two holders. A host that restarted every 5 or 12 s did not keep a stop from saving.

That reader checked the staged test too. It fails without the fix, and demands a complete checkpoint where the seed only forbade a lone one, so it is as strict.
