# New settings count a scheduler's head start twice

Ids: 9c8-ops-8. Found by the independent test of the operator's tools.

**How it showed.** A schedule began at its step 490. After 10 updates and a new rate, it was at step 990.

**Cause.** It was reset to its initial count, and then stepped as often as its whole count said.

**Fix.** A replay takes only the steps since the run began. See [the rule](new-settings-undo-a-second-schedulers-decay.md).

**Tests.** `test_one_of_pytorchs_schedulers_whoever_steps_it`.

**Cost.** None.
