# A launcher trusts an old hold

**Found by** the independent test of the operator's tools.

**How it showed.** A held and saved run was resumed, and lost its majority before the launchers' next poll. On SIGTERM they exited 0, with steps unsaved.

**Cause.** Only a leader's status replaced the one that had shown the run at rest.

**Fix.** Any coordinator's status with a later step drops it.

**Test.** `a_follower_s_later_step_shows_that_a_hold_has_ended` in `crates/cli/src/commands/launch.rs`.

**Cost and limits.** By reading, a launcher that reaches no coordinator at all after the resume still exits 0. Its hosts would have to report that they have trained on.
