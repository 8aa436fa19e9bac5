# A killed run cannot be rewound

**Found by** the independent test of the operator's tools.

**How it showed.** After a killed job, `spareline run --rewind-to` was refused the first time.

**Cause.** The job stops such a run itself, and gave the rewind as of an entry before that stop's end.

**Fix.** Once the run has ended, the job repeats its stop and gives the rewind as of that. Taking the position from a status would undo an operator's stop in between.

**Test.** `test_a_run_that_was_killed_is_rewound_at_the_first_try` in `python/tests/test_restarts.py`.

**Cost and limits.** One more entry.
