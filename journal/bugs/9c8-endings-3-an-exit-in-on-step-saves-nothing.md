# An exit in `on_step` keeps a pre-emption from saving

Id: 9c8-endings-3. The independent test of the endings showed it.

**How it showed.** A handler of SIGTERM set a flag, on which `on_step` called `sys.exit`. The store stayed empty.

**Cause.** The exit ended every process in the middle of its update.

**Fix.** After a SIGTERM, `sys.exit` in `on_step` returns, and the exit is raised from `run.step`, which stays for the save. An exception is put off too if it comes from the last line, or after all changes that `on_step` has ever made.

That left the plainest form, `if stop: raise` at the top. So we note which variables the script's handler sets. After an earlier exception, the state's numbers and the generators go back to where the call began. If the digest is then as before, `on_step` is called again with those variables as they were before the signal.

**Test.** `test_a_signal_ends_on_step_only_with_a_whole_state` and the next, in `test_repeated_work.py`.

**Cost.** Two readings of the state's counts of writes in each step with an `on_step`. After a handler has set something, a digest of the state in each step. An exception between two writes to tensors still saves nothing. So does one on a signal that came during that call, on a flag that is no Python variable, or with `collective_update`. A change that `on_step` would have made for the first time in that very step, after the exception, is missed.

**Rejected.** Putting off every exception would save an average that lacks a step. Holding the handler back would break scripts that call `run.stop()` on its flag. A tracer cannot jump over a `raise` that ends a function.
