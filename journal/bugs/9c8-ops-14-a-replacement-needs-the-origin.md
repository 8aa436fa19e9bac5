# A replaced coordinator of a run from the store never starts

Ids: 9c8-ops-14. It was found by the independent test of operations.

**How it showed.** With the old run's checkpoints deleted, a coordinator on an empty disk exited at `--from-store`.

**Cause.** It looked for the origin before it asked the others.

**Fix.** If that search fails, it asks the other coordinators. If they have the run, it starts, and gets the origin with the log. Otherwise it fails as before.

**Tests.** `a_run_that_lost_every_disk_goes_on_only_from_its_store`.

**Cost.** A mistyped `--from-store` is refused only once the others have been asked.

**After a restart of all,** the replacements failed again, because none answered the others. A coordinator whose own log shows an origin now needs no answer. The same test covers that.
