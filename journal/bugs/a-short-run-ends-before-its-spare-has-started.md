# A short run ends before its spare has started

Ids: tests-b1.

**How it showed.** A test of three steps with one host and one spare failed now and then. The run ended with status 1 and no checkpoint, 0.1 s before the spare connected.

**Cause.** A checkpoint needs two hosts, and a run that had seen only one gave up its last save at once.

**Fix.** At its last step, such a run waits for a second host for as long as a start waits for further hosts.

**Tests.** `a_run_that_ends_before_its_spare_has_started_saves_with_that_spare`.

**Cost.** A run of a single host that ends within 20 s of its start may wait for the rest of that time.
