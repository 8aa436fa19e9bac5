# A stop during a hung update ends unsaved

Ids: hangs-a2.

**How it showed.** In the simulator the only group hung in the update of step 5, and an operator stopped the run. It ended with no checkpoint of that step, beside healthy spares.

**Cause.** No host has the state after that step, so only a restore and a replay could make it. A stop ended the run as soon as it found it paused behind its last commit.
The same happened after a tie in the last vote, after the death of a rank's only copy, and to a stop that came during a restore.

**Fix.** A stop waits for the restore and the replay if enough hosts for a quorum are alive (`leader/last_replay.rs`), and no host is dismissed meanwhile. An operator's stop gives up when no try has got further
for `final_save_s`, in steps or in loaded state. A job that is ending has that long in all, from when the run is first seen paused.

**Tests.** In `hangs.rs`: `a_stop_saves_the_last_step_although_its_update_hangs_everywhere`, `a_stop_saves_the_last_step_although_the_only_copy_of_its_state_dies`, `a_stop_ends_although_its_replay_hangs_too`
and `only_an_operators_stop_waits_for_a_long_replay`. `after_a_tie_in_a_stop_nothing_gets_the_state_and_the_next_start_replays_it` demanded that a stop waits for no restore. It keeps its assertions,
and now has a `final_save_s` of 1 ms. With the default, `a_tie_in_a_stop_is_settled_by_a_replay` demands the save.

**Cost.** Such a stop takes as long as its replay. One that cannot save ends up to `final_save_s` and `outage_s` later for want of a vote, and `final_save_s` later for want of a restore. A new leader starts those clocks anew.

**Attack.** Only by its author, with the tests above.
