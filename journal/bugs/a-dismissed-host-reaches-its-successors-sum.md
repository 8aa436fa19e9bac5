# A dismissed host reaches its successor's sum

Ids: seeds-f5.

**How it showed.** A second reader of [seeds-f4](a-zombie-gets-a-copy-of-a-sum-deleted.md) found it by reading, and showed it with tests of one host. No seed has shown it, and neither did 288 staged runs in which a drained host was paused or cut off.
A keeper that had taken the slot of its sender got that host's offer of the very stripe that it was writing itself. It began the file anew, and later removed it as an unfinished copy, after the step had committed.

**Cause.** A host that is dismissed straight from its slot is not told that it has lost the slot, and hears of rounds until it exits. It began a file and made an offer for each.
The fix of seeds-f4 protected only files that were synced and whose step was over.

**Fix.** A host that is ending begins no stripe and offers none. A keeper also declines an offer of a stripe that it writes itself, and gives up an earlier such offer when it begins that stripe.

**Tests.** `a_dismissed_host_stores_and_offers_no_sum_of_a_later_round` and `an_offer_of_a_hosts_own_stripe_neither_replaces_nor_removes_it`.

**Cost.** None is known. A host that is ending gets no new task, so it never had a sum for those files. A rightful keeper is never a participant of the sender's lane, so no rightful offer is declined.

**Attack.** A second reader read the fix and found no fault. That reader ran the simulator's `stored_sums` and `seeds` tests and `75000000..75003000`, which all passed, but staged no new case.

- No vote or commit waits for a withheld stripe. A host that is drained, has got SIGTERM or is in a stopping run stores as before until it is told to end, or leaves for want of a leader. The round then in flight keeps its stripe.
  In a later round it gets no pass, so it could not vote before the fix either. The leader waits only for a file that a host has reported as still being written.
- `DoneKeeping` counts no copy. It only ends the sender's wait. The leader lists a sum from the `Written` reports of the lane's own hosts, and finds a keeper's copy through that host's inventory.
- `give_up` removes no needed copy. It touches only the file of the round that is beginning, which has not committed, and which the host is to write itself. A rightful sender never offers that file to a participant of its lane.
