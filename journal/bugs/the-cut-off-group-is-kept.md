# The group that is cut off is kept

Ids: known-14, stalls-d5.

**How it showed.** One of two groups reached the coordinators, but no other host. In 14 of 22 drills the leader kept it. No spare could fetch its state, and no checkpoint completed.

**Cause.** Each end of the one broken link named the other, and the leader broke the tie without evidence.

**Fix.** While two groups take part, the leader names up to four spares to their hosts (`Notice::SparesToPing`). A host that waits for long pings those with its neighbours, so
the one that is cut off has more broken links. The simulator's excuse `is_state_unreachable` is gone.

**Tests.** `of_two_groups_the_one_that_reaches_the_spares_is_kept`, and the case `known/cut-off-group-is-kept`.

**Cost.** One more notice, in protocol 44.

**Attack.** A second reader saw the test fail without the fix. Another ran its 32 seeds with a cut in either direction alone, with the leader killed, with a paused spare, and with eight spares. Both groups were back each time.
In seed 30014349 the host that was cut off had its whole sum. Its vote cleared what its pings had shown just as the other complained, and it was kept (stalls-d5). The leader now waits up to a heartbeat timeout
for the pings of a host that has just voted: see `a_group_that_is_cut_off_is_not_kept_because_it_has_just_voted`, which failed before.
With a slow host as a second fault, one seed of 32 failed: the sound group was evicted as late before any exchange had shown the cut. The group that is cut off then trains alone, and no other can join it until the cut heals. [That is partly fixed](a-cut-off-group-outlasts-a-late-one.md).
A third reader cut off either group at four moments of a step, with 18 sync times of up to 3 s. Both groups were back in all 144 runs.
