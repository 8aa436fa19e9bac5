# A host that hangs in an evaluation keeps its slot

Ids: 9c8-K86. Found by the simulator's seed 2058271.

**How it showed.** The main group hung in an evaluation, and another repeated it. If no spare was free during that repeat, the hung host kept its slot for `user_code_s`, 30 minutes.

**Cause.** Its short limit held only while the log showed a handover, and the next commit replaces that. A group that had never owed the work did not get the short limit at all.

**Fix.** A host that was left behind in the script's code gets `user_code_s` only while the log counts on its process: as the owner of the latest step's work, or of work that was left to it.

**Tests.** `a_spare_that_comes_after_the_repeat_still_replaces_the_hung_owner`, with and without sharding.

**Cost.** A group other than the main one whose evaluation is silent for over `late_max_s` now gives its slot to a spare. If it is sharded, that aborts its evaluation. `run.evaluating(seconds=...)` prevents that.
