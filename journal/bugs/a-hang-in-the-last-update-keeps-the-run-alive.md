# One host that hangs in the last update keeps the run from ending

Ids: CONTROL-10.

**How it showed.** Without a spare, the run said that it was saving for ever, although two groups had the final state. A stop lost its save.

**Cause.** The vote on the last state waited for every live host that had computed the step, even one that the log had blamed as hung. At a
script's last step, the clock after which standbys are no longer awaited never started.

**Fix.** The vote leaves out a blamed host that lacks the step, and has a clock of its own.

**Tests.** `a_host_that_hangs_in_the_last_update_is_left_out_of_the_vote` in the simulator.

**Cost.** In a run of two groups the other one then decides alone, as it does when the first has died.

**Attack.** 1,512 staged runs in the simulator all ended with the last step saved and the right state in one main group. They had two or three groups, with and without spares and slack in `min_groups`,
and ended at the last step, by a stop, or by a stop after a hold. The host hung, hung in a collective or was very slow, at three moments after the commit. Some had a second hung host, a crashed one,
a new leader before or after the blame, or a hang that ended late. What did not hold was [a hang of the only group](a-run-waits-for-ever-if-every-group-hangs.md), or of one rank in every group:
a run of one group had not ended after 2,500 s, and a stop ended without saving the last step.
