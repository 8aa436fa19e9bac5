# A full disk hides a failed export

Ids: 9c8-guard-10. Found by the independent test of access and exit statuses.

**How it showed.** In a `for` loop, the last step's export raised `ENOSPC`. It was tried once, and the job exited 0.

**Cause.** One exception was judged twice. The loop cannot see its body's exception, so it took that for the script's own, and let nobody repeat the work. At the exit it counted as a
machine's fault, which fails no job because the work is repeated. `sys.exit(1)` in an export was not reported at all.

**Fix.** `run.evaluating()` shows the loop its exception, so after a machine's fault the work stays owed, as under `run.train`. Whenever a process does give the work up, it tells its launcher at once.
If it then fails, the work counts as lost, whatever the error. That halts no run, but fails a job in the same cases as an ordinary exception.

**Tests.** `python/tests/test_lost_work.py`.

**Cost.** A message has a new variant. While a disk stays full, a `for` loop's run now keeps trying an export in `run.evaluating()`, where it used to train on without it.
