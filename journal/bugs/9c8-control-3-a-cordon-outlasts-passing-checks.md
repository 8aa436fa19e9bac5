# A health check's cordon outlasts another launcher's passing checks

Ids: 9c8-control-3. It was found by the independent test of the control plane.

**How it showed.** Two launchers shared a machine. One failed its check and ended. The other passed 15 times, and the cordon stayed.

**Cause.** A launcher reported passes only after its start and after a failure of its own.

**Fix.** It reports after each check that it has passed the last three, and how long those took. The leader lifts the cordon unless it has heard of a failure on that machine in that time. So a sound launcher does not lift a failing one's cordon either.

**Tests.** `passing_checks_lift_the_cordon_of_a_launcher_that_has_ended`, `one_launchers_passes_do_not_lift_a_cordon_while_anothers_check_fails`.

**Cost.** One request to the leader for each check, or 51 a second from 3,072 machines. They add no entries.

**A new leader** had heard of no failure, and lifted the cordon at the sound launcher's next report. It now takes its election for the last failure, so an election delays a recovery by up to three checks. The test is `a_new_leader_lifts_a_cordon_only_for_checks_that_it_has_been_there_for`.
