# An early exit is lost on a machine with its own credentials

**Found by** the independent test of the fix of 9c8-K41.

**How it showed.** A script called `sys.exit(0)` in its loop. The run did not halt, but trained on without that worker, and the launcher said nothing.

**Cause.** The launcher's report gave the worker's name as its machine. Coordinators refuse a report that names another machine than the certificate does.

**Fix.** It names the machine, as the other reports do.

**Test.** `test_an_early_exit_halts_a_run_whose_machine_has_its_own_credentials`.

**Cost.** None.
