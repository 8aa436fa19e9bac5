# Each new leader prolongs a stop

Ids: stops-e1, stops-e6.

**How it showed.** It was found by reading. In the simulator, a job got SIGTERM during a long replay and lost its leader twice, 110 s apart. It was still replaying after 270 s, against a grace period of 300 s.

**Cause.** The clock of [a stop's replay](a-stop-during-a-hung-update-ends-unsaved.md) is the leader's own, and the log has no times.

**Fix.** Each coordinator already knows how long ago it applied the entry that began the stop. A new leader takes that age over, and gives up the replay once it exceeds twice `final_save_s` plus `outage_s`.
That is 255 s, the longest that one leader takes for the last vote and the replay.

**Tests.** `changes_of_leader_do_not_prolong_the_replay_of_a_job_that_is_ending`.

**Cost.** None.

**Attack.** A second reader read the rule for a job that is killed and requeued, an operator's stop after the signals and a coordinator that restarts, and found nothing.

A new leader still started three clocks anew: those of the last vote, of the save, and of signals that follow an operator's stop (stops-e6). No plain rule was found. The first two are one clock, which runs from the last
progress, and the log has neither that time nor that of such signals. A bound from the stop's beginning would cut short a save that is getting on, which is worse. As it is, the scheduler kills a job that could not have saved in time anyway, and no commit is lost.

That was fixed later, outside the leader: [the launcher keeps the deadline](../pre-emption.md#the-deadline-of-a-stop). The simulator has no launchers, so its two tests of this gave way to
`test_a_launcher_fails_in_time_if_the_last_save_gets_nowhere` and those in `machine/deadline.rs`.
