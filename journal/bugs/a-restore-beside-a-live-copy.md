# The leader restored beside a live copy

Ids: known-22, known-46.

**How it showed.** In the simulator the run went back to a checkpoint although every slice had a live copy. No commit was lost.

**Cause.** The leader counted only verified states. If a lane's last source died, it restored three heartbeats later, even if another host had received the whole state (known-22).
A new leader that heard only from restarted hosts assumed a blackout, and gave the others one second (known-46).

**Fix.** A restore waits, for at most `outage_s`, while a host of each lost lane is receiving, installing or verifying the state. If such a host was resyncing when the run paused, it waits at least one more
heartbeat timeout, because what a dead source has sent may still be in the network. A leader assumes a blackout only after a heartbeat timeout and 3 s. By then a healthy host has reconnected. The checker's `is_settled` is gone.
A host that was cut off from the leader had missed the last commit, so it could not serve the restarted hosts, and they had no state to report. It now answers `StateLater`, which they report in the same way.

**Tests.** `a_resync_that_ends_just_before_a_restore_prevents_it` and `a_new_leader_waits_for_a_live_host_that_is_slow_to_reconnect`, which were expected failures.
The first had been changed to try 5,000 seeds, since its race is narrow. A second reader found that this only made it stricter. It now fails for any breach, and tries the first 1,000 of them unless `FULL_FAULTS` is set.
Those include all 500 cases of the test as it first was. The second had been split at 4 s. A second reader found that its passing half was weaker than the original and that the two halves together lost no delay.
The original, with every delay from 1 to 11.5 s, now passes as `a_new_leader_waits_for_a_live_host_that_is_cut_off_from_it`. The half below 4 s now cuts the host off from every node.
Seed 598 still failed with the first half of the fix, and showed the bytes in the network.

**Cost.** After a blackout of the hosts and the leader, a host with a slot that stays dead delays the restore by about 3 s more. We first dropped [the guess](../independent-audit.md) altogether, and the audit's `blackout-less-a-domain` then stalled for 17.5 s, where it allows 10.
So known-46 stays open for a host that no restarted host reaches either. Nothing tells that from a host without power. `a_new_leader_waits_for_a_live_host_that_is_cut_off_from_every_node` is expected to fail.
The protocol has one more message.
A piece of the state that comes over a second after its source's death can still be too late, since nothing tells the leader of it.

**Attack.** A second reader traced the rest of known-46 in the simulator, and added `StateLater`. A third reader found that the passing test is the original again, and that the expected failure has lost no delay.
That reader let the host that had promised its state lose power 1 to 13 s later. The restore came within 18 s of the first fault each time, as for any silent host, and not after the 4 s of a blackout
(`a_promise_of_state_from_a_host_that_then_dies_delays_no_restore_for_long`). The wait for a copy that is arriving was only read.

**Why the rest of known-46 has no fix.** Take two runs in which the leader and some hosts restart. In one the other hosts have lost power for good, and in the other they are cut off from every node for a time. Until that time is over, every node that can decide has received the same messages in both.
So any rule restores at the same moment in both, and a cut that lasts a little longer gets a needless restore. The wait can only be moved: each second more is a second more of every such blackout. No commit is lost either way.
A second reader could not refute that. A host that returns during the replay could at most shorten it, and the restore has been decided by then.
