# An odd file name hides a failed export

Ids: 9c8-guard-3. Found by the independent test of access and exit statuses.

**How it showed.** An export raised `ValueError` with a Latin-1 file name in its message, and the job exited 0. A message of 5 MB did the same.

**Cause.** The launcher could not parse the report, for a lone surrogate or for its length, and dropped it. Nothing else told it that the work was lost.

**Fix.** Reports are valid UTF-8, and tracebacks are bounded. The verdict also [no longer rests on that report](a-full-disk-hides-a-failed-export.md).

**Tests.** `python/tests/test_lost_work.py`.

**Cost.** The launcher shows 10,000 characters of a message at most. The worker's log has all of it.
