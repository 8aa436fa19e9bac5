# A stop during a hung update ends unsaved

Ids: hangs-a2, stops2-d1, stops2-d2, stops2-d3.

**How it showed.** In the simulator the only group hung in the update of step 5, and an operator stopped the run. It ended with no checkpoint of that step, beside healthy spares.

**Cause.** No host has the state after that step, so only a restore and a replay could make it. A stop ended the run as soon as it found it paused behind its last commit.
The same happened after a tie in the last vote, after the death of a rank's only copy, and to a stop that came during a restore.

**Fix.** A stop waits for the restore and the replay if enough hosts for a quorum are alive (`leader/job/last_replay.rs`), and no host is dismissed meanwhile. An operator's stop gives up when no try has got further
for `final_save_s`, in steps or in loaded state. A job that is ending has that long in all, also if an operator had stopped it before.

**Tests.** In `hangs.rs`: `a_stop_saves_the_last_step_although_its_update_hangs_everywhere`, `a_stop_saves_the_last_step_although_the_only_copy_of_its_state_dies`, `a_stop_ends_although_its_replay_hangs_too`
and `only_an_operators_stop_waits_for_a_long_replay`. `after_a_tie_in_a_stop_nothing_gets_the_state_and_the_next_start_replays_it` demanded that a stop waits for no restore. It keeps its assertions,
and now has a `final_save_s` of 1 ms. With the default, `a_tie_in_a_stop_is_settled_by_a_replay` demands the save.

**Cost.** Such a stop takes as long as its replay. One that cannot save ends up to `final_save_s` and `outage_s` later for want of a vote, and `final_save_s` later for want of a restore. A new leader starts those clocks anew, [within a bound](each-new-leader-prolongs-a-stop.md).

**Attack.** A second reader staged stops in the simulator, and found three faults. Each is mended, and each test was seen to fail on the first fix.

- stops2-d1: a new leader took the hosts that it had yet to hear for too few, so a change of leader during the restore ended the stop at once, unsaved. It now waits until it has heard them or found them silent.
  The test is `a_stop_saves_although_the_leader_dies_during_its_restore`.
- stops2-d2: SIGTERM did not bound a replay that was already under way, nor one after an operator's stop, which is how a Slurm job ends. One took 596 s, against a grace period of 300 s. The clock now also runs
  once the job is ending or every live host has the signal. The cost is that such a replay is given up after `final_save_s`, even if it would have ended within the grace period.
  The test is `signals_bound_a_replay_that_is_under_way_even_after_an_operators_stop`.
- stops2-d3: with noisy kernels and the holders of a sum away, an operator's stop waited out `sum_holder_s` and halted the run, which then needed `resume`. That wait now counts as a standstill, so the run stops and
  the next job goes on by itself. It still halts if `final_save_s` is set well above `sum_holder_s`. The test is `a_stop_does_not_halt_for_a_sum_that_the_next_job_brings`.

These held, when run: a change of leader during the vote or the replay, a `resume` during the replay, and a second stop after it. A stop that was followed by a rewind ended too. Without stored sums, a replay that diverges
halts the run as the next start would. Under `accept_divergence` it saves the new weights, and does not wait for absent holders of sums, as in any such replay.
Only read: `stop --wait` exits 1 on a halt, and decides on success by the catalog alone, so a replay that was given up cannot give status 0. Each new leader starts the clock anew, and the waits for the vote, the replay
and the save add up, so the worst case exceeds 300 s. The scheduler's kill then loses no commit.

With the fix taken out, its tests fail, except `a_stop_ends_although_its_replay_hangs_too`, which guards the bound. The test with a `final_save_s` of 1 ms passes with and without the fix, so it still takes the path that it took,
and the pair is as strict as the one test was. It now also demands that the vote has found the tie.

A third reader stopped runs whose holders of sums were away, with exact and noisy kernels, both modes of sums, and the stop 0 or 30 s into the restore. Every stop ended. The fix of stops2-d3 turned three of four halts into stops.
The fourth still halts with the default timeouts, because the wait for the sum began before the stop. And one stop that used to save [now ends unsaved](a-stop-gives-up-just-before-its-replay-goes-on.md), which has been fixed since, as has the halt.
The fixes of stops2-d1 and stops2-d2 were only read, and nothing was found.
