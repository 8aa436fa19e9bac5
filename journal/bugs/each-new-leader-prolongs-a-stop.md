# Each new leader prolongs a stop

Ids: stops-e1.

**How it showed.** It was found by reading. In the simulator, a job got SIGTERM during a long replay and lost its leader twice, 110 s apart. It was still replaying after 270 s, against a grace period of 300 s.

**Cause.** The clock of [a stop's replay](a-stop-during-a-hung-update-ends-unsaved.md) is the leader's own, and the log has no times.

**Fix.** Each coordinator already knows how long ago it applied the entry that began the stop. A new leader takes that age over, and gives up the replay once it exceeds twice `final_save_s` plus `outage_s`.
That is 255 s, the longest that one leader takes for the last vote and the replay.

**Tests.** `changes_of_leader_do_not_prolong_the_replay_of_a_job_that_is_ending`.

**Cost.** None. The log does not say when signals followed an operator's stop, so a new leader still starts that clock anew. So it does for the last vote and the save, which it must not cut short while they may succeed.
The scheduler's kill then loses no commit.

**Attack.** Only by its author.
