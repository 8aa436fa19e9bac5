# A dead path stalls the run for over 30 s

Ids: known-20, known-23, gradients-9, and known-41, of which a part is still open.

**How it showed.** One dead path between GPUs stalled two groups for over 52 s after a step with a check, and steps of 1.1 s for 39 s after earlier stalls.
On the model of a GPU, a step with an update of 6 s took 41 s.

**Cause.** The leader redoes an exchange that makes no progress, and only the new communicator is probed. It waited `reduce_s` plus three times whatever a usual step took beyond its pass.
That included updates, checks and stalls. By reading we found two more limits that grew so. A pass that is held up waited for the usual step, checks included.
And a path that healed during a probe doubled the lane's deadlines for the life of its processes.

**Fix.** The leader measures what it judges: the longest time in which no participant made progress, in the round that committed. The shortest of the last nine is the usual one,
so only a standstill in every step counts. The limit is that, `reduce_s`, and at most `reduce_s` more. A pass that is held up waits for the usual step without a check or a redo.
A round that reads a stored sum exchanges nothing, and gets `reduce_s` and three steps. A lane's deadlines shrink to twice what its latest new communicator needed.

**Tests.** `testing/sim/tests/dead_paths.rs`, of which the first two were expected failures. `long_steps_delay_no_redo_and_slow_exchanges_only_by_a_bounded_time`,
`a_step_with_a_check_does_not_delay_the_redo_for_a_pass_that_is_held_up` and `test_deadlines_that_probes_have_doubled_shrink_to_what_a_new_lane_needed`.
The step of the case `gradients/late-probe` now took 23.1 s, where a usual one takes 7.0 s.

**Cost.** A healthy exchange that suddenly stands still for over `reduce_s` is redone, for up to nine steps, where a long update used to excuse it. The measurement is not in the log, so a new leader
begins without it. On a link that needs over 4 s for one slice, its first step is therefore redone.

**A connect that hangs.** The probe among 48 groups took up to 15 s on the model. With 4 s until the redo, 2 s for each of two starts and 8 s for a connect that hangs, that was 31 s. We have added
these up, and not run them together. `a_dead_path_on_which_a_connect_hangs_costs_under_30_s_among_48_groups` puts them into the simulator.
A slow connect must not be probed, and nothing tells it from one that hangs. But here the same hosts have just stood still, so a dead path is likely. They now get 5 s, or twice what their last communicator needed if that is more, which makes 28 s.
`test_a_lane_that_has_stood_still_gets_less_time_to_connect_again` failed before that. The simulator takes that limit as a constant, so its test now has 5 s where the expected failure had 8 s.
The cost is a needless probe if a standstill has another cause and the next connect needs over 5 s and over twice as long as the last. The author attacked this with the cases of that test: other hosts, a short wait, and a lane that was always slow to connect.
A second reader read the rule and found no fault in it, but the changed test was not as strict. It passes without the fix, and only the Python test ties its 5 s to the product. Together they cover a lane that connects within 2.5 s.
One that needs 4 s still gets 8 s, and the stall is over 30 s from 3.5 s on. So the original test is back as an expected failure, `a_dead_path_costs_under_30_s_among_48_groups_that_are_slow_to_connect`.

**Attack.** A second reader found that [a check hid the usual standstill](a-check-hides-how-long-exchanges-take.md), which is fixed. Steps of 6 to 330 s on narrow links were not redone while each coordinator was paused in turn.
The two unit tests of the leader's limits, and the test of a slow stored sum, fail if those limits are taken back.
