# A worker that hangs in C code ignores SIGTERM

Ids: 9c8-K56. It was a known issue.

**How it showed.** A worker whose script hung in a native call that keeps the GIL never asked to leave, so it handed over neither its slot nor its shards.

**Cause.** A native handler took the signal, but the thread that passed it on to the host ran Python.

**Fix.** That thread now stays in native code, without the GIL. It also writes the report for the launcher.

**Tests.** `test_a_sigterm_reaches_a_host_that_hangs_in_c_code`, whose script deadlocks on a mutex.

**Cost.** None.

**What stays.** A worker that has left is not killed while it is merely late in an evaluation, since that may yet finish. A scheduler's SIGKILL ends it.
