# The group that is cut off is kept

Ids: known-14.

**How it showed.** One of two groups reached the coordinators, but no other host. In 14 of 22 drills the leader kept it. No spare could fetch its state, and no checkpoint completed.

**Cause.** Each end of the one broken link named the other, and the leader broke the tie without evidence.

**Fix.** While two groups take part, the leader names up to four spares to their hosts (`Notice::SparesToPing`). A host that waits for long pings those with its neighbours, so
the one that is cut off has more broken links. The simulator's excuse `is_state_unreachable` is gone.

**Tests.** `of_two_groups_the_one_that_reaches_the_spares_is_kept`, and the case `known/cut-off-group-is-kept`.

**Cost.** One more notice, in protocol 44.

**Attack.** Only by its author, and by the simulator's seeds. A second reader saw the test fail without the fix.
