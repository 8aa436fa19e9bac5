# A new leader lists a lone checkpoint

Ids: sums-d5. This bug is open.

**How it showed.** In seed 40004528, all coordinators restarted, and the leader then changed again. One of two hosts found the new leader, trained the last steps alone and saved.
The leader listed that checkpoint [with one holder](the-last-host-to-leave-cannot-save.md) 0.75 s after it had taken office, while the other host was healthy and still looking for it.
Such a checkpoint counts only once the store or a second host has it, so nothing wrong is promised.

**Cause.** `may_store_be_second_copy` waits only for the hosts that count as living, and a new leader does not count one that it has yet to hear.

**Fix.** None yet. We tried to also wait while any host's presence is `Awaited`, as [a stop's replay](a-stop-during-a-hung-update-ends-unsaved.md) does. The seed still failed, which was not traced, and the change was taken out.

**Tests.** `a_new_leader_waits_for_the_host_that_could_take_a_second_copy` is expected to fail. It runs that seed, so it must be staged if a change deals the seed anew.
