# A wrapper's SIGTERM fails a job that is saved

Id: 9c8-readback-3. Found by the independent test of the second fix for [9c8-runbook-7](9c8-runbook-7-a-launcher-trusts-an-old-hold.md), which had caused it.

**How it showed.** The coordinators held and saved the run, and went. The hosts' wrappers had their SIGTERM a second before their launcher, which then exited 1.

**Cause.** Any failed exit without a leader made the launcher forget that the run was saved.

**Fix.** It does so only if the process has not reported its step, and has not died of a SIGTERM.

**Test.** `wrappers_that_have_their_sigterm_before_their_launcher_leave_a_held_run_saved`.

**Cost.** A script that a SIGTERM kills outright, behind a launcher that has missed a resume, is not noticed. That already held if the launcher's signal came first.
