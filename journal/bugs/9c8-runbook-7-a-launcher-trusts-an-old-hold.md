# A launcher trusts an old hold

**Found by** the independent test of the operator's tools.

**How it showed.** A held and saved run was resumed, and lost its majority before the launchers' next poll. On SIGTERM they exited 0, with steps unsaved.

**Cause.** Only a leader's status replaced the one that had shown the run at rest.

**Fix.** Any coordinator's status with a later step drops it.

**Test.** `a_follower_s_later_step_shows_that_a_hold_has_ended` in `crates/cli/src/commands/launch.rs`.

**A second way.** A launcher that reached no coordinator at all after the resume still exited 0. Each host now reports its last committed step as it ends, and a later one drops the hold. So does a host that dies without a report while no leader answers, [unless of a SIGTERM](9c8-readback-3-a-wrappers-sigterm-fails-a-saved-job.md).
The test is `a_launcher_that_has_missed_the_end_of_a_hold_does_not_call_the_run_saved` in `crates/cli/tests/by_hand/launchers.rs`.

**Cost and limits.** After such a death the launcher exits 1, although the run may be saved. A machine whose hosts have missed the resume too still exits 0. It has none of the later steps, and the machines that have them exit 1.
