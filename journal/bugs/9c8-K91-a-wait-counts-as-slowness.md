# The wait for an evaluation counts as slowness

Ids: 9c8-K91. Found by the simulator's seed 2096451.

**How it showed.** With passes of 0.17 s and a short evaluation after each step, sound groups were evicted as stragglers.

**Cause.** A host that held back its pass for the main group began its clock anew at each event but the one that ended the wait. So its time included up to a heartbeat of waiting, and always the same part if a step was a multiple of the heartbeat.

**Fix.** The clock begins when the wait has ended.

**Tests.** `the_wait_for_the_owner_makes_no_group_look_slow`.

**Cost.** None.
