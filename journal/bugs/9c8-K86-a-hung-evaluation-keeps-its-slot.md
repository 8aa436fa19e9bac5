# A host that hangs in an evaluation keeps its slot

Ids: 9c8-K86. Found by the simulator's seed 2058271.

**How it showed.** The main group hung in an evaluation, and another repeated it. If no spare was free during that repeat, the hung host kept its slot for `user_code_s`, 30 minutes.

**Cause.** Its short limit held only while the log showed a handover, and the next commit replaces that.

**Fix.** A host that was found hung under that limit stays under it. The first form gave the short limit to every host that owed no work, which would have aborted another group's silent evaluation. `a_participant_has_a_deadline_for_each_phase` showed that.

**Tests.** `a_spare_that_comes_after_the_repeat_still_replaces_the_hung_owner`, with and without sharding.

**Cost.** None.
