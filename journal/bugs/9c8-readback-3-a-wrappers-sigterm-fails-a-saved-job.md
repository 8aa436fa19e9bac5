# A wrapper's SIGTERM fails a job that is saved

Id: 9c8-readback-3. Found by the independent test of the second fix for [9c8-runbook-7](9c8-runbook-7-a-launcher-trusts-an-old-hold.md), which had caused it.

**How it showed.** The coordinators held and saved the run, and went. The hosts' wrappers had their SIGTERM a second before their launcher, which then exited 1.

**Cause.** Any failed exit without a leader made the launcher forget that the run was saved.

**Fix.** It does so only if the process has not reported its step, and has not died of a SIGTERM.

**Test.** `a_death_hides_no_steps_if_it_is_by_sigterm_or_follows_a_report`. A test with real processes failed without the fix and passed with it, but it is not kept: nothing shows when a launcher has seen the hold, and killing a host to make it look was unreliable under load.

**Cost.** A script that a SIGTERM kills outright, behind a launcher that has missed a resume, is not noticed. That already held if the launcher's signal came first.
