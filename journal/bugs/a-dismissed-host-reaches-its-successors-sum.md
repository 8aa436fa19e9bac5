# A dismissed host reaches its successor's sum

Ids: seeds-f5.

**How it showed.** A second reader of [seeds-f4](a-zombie-gets-a-copy-of-a-sum-deleted.md) found it by reading, and showed it with tests of one host. No seed has shown it, and neither did 288 staged runs in which a drained host was paused or cut off.
A keeper that had taken the slot of its sender got that host's offer of the very stripe that it was writing itself. It began the file anew, and later removed it as an unfinished copy, after the step had committed.

**Cause.** A host that is dismissed straight from its slot is not told that it has lost the slot, and hears of rounds until it exits. It began a file and made an offer for each.
The fix of seeds-f4 protected only files that were synced and whose step was over.

**Fix.** A host that is ending begins no stripe and offers none. A keeper also declines an offer of a stripe that it writes itself, and gives up an earlier such offer when it begins that stripe.

**Tests.** `a_dismissed_host_stores_and_offers_no_sum_of_a_later_round` and `an_offer_of_a_hosts_own_stripe_neither_replaces_nor_removes_it`.

**Cost.** None is known. A host that is ending gets no new task, so it never had a sum for those files. A rightful keeper is never a participant of the sender's lane, so no rightful offer is declined.

**Attack.** Only by its author, by reading, and with the staged runs above.
