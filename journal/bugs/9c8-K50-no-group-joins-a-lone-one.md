# No group can join a lone one on a narrow link

Ids: 9c8-K50. Found by the simulator, as [stalls-e3](a-last-sum-takes-too-long-to-fetch.md).

**How it showed.** If a sum took 20 s more than a pass, a group that had always been alone waited 20 s in every step, and the other never caught up.

**Cause.** Only exchanges could lengthen that wait, and a lone group has none.

**Fix.** A standby's signal says how far its sums reach. If that has not changed from one wait that ran out to the next, its wait doubles, up to five times. A wait still ends at once if no data arrives, and is back at its first length after a SIGTERM.
The first form also waited for a replacement in a run of one group, which `a_lone_group_does_not_hold_back_one_step_for_the_whole_of_a_slow_resync` forbids. A drain there still needs a larger `late_max_s` on such a link.

**Tests.** `a_group_joins_one_that_has_always_been_alone_on_a_narrow_link`, which was an expected failure, and `a_wait_grows_only_after_one_that_brought_no_whole_sum`.

**Cost.** The steps of such a join can be over 30 s late, by up to 32 times `late_max_s`, also if only the standby's own link is bad. The message `Lagging` has changed.
