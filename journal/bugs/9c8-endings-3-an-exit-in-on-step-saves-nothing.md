# An exit in `on_step` keeps a pre-emption from saving

Id: 9c8-endings-3. The independent test of the endings showed it.

**How it showed.** A handler of SIGTERM set a flag, on which `on_step` called `sys.exit`. The store stayed empty.

**Cause.** The exit ended every process in the middle of its update.

**Fix.** After a SIGTERM, `sys.exit` in `on_step` returns, and the exit is raised from `run.step`, which stays for the save. An exception is put off too if it comes from the last line, or after all changes that `on_step` has ever made.

**Test.** `test_a_signal_ends_on_step_only_with_a_whole_state` in `test_repeated_work.py`.

**Cost.** Two readings of the state's counts of writes in each step with an `on_step`. An earlier exception still saves nothing. A change that `on_step` would have made for the first time in that very step, after the exception, is missed.

**Rejected.** Putting off every exception would save an average that lacks a step.
