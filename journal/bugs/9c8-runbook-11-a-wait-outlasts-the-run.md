# A wait outlasts the run

**Found by** the independent test of the operator's tools.

**How it showed.** `resize --wait` never returned if the run ended first.

**Cause.** Only a halt ended the wait.

**Fix.** Every wait for a command's effect fails once the run has finished or stopped without it.

**Test.** `a_wait_for_a_resize_fails_once_the_run_has_stopped` in `crates/cli/tests/by_hand/runbook.rs`.

**Cost and limits.** Such a wait no longer lasts into the next job.
