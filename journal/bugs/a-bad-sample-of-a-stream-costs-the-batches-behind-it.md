# A bad sample of a stream costs the batches behind it

Ids: DATA-23.

**How it showed.** One sample of a stream always raised. The run skipped that batch and the good ones behind it, until its budget was
used up. They stayed skipped after the dataset had been repaired.

**Cause.** Each later batch is reached by reading through the bad sample, so it raised too, and looked like one more bad batch.

**Fix.** A host says that the exception came from a stream. The leader checks and retries the batch as before, so a bad machine or a
passing error still costs nothing. Where it would have skipped the batch, it halts the run. We do not read on after an exception. A
generator that has raised looks like one that has ended, and with loader workers the others would go on, so the rest of that worker's
samples would be lost unseen.  The original case, `stream-with-a-bad-sample`, accepts only a run that reads on. It is right, and as
strict, if it fails on any skipped batch but the bad one, and on any status but 0 and 3.

**Tests.** `test_a_stream_that_keeps_raising_halts_the_run_and_loses_no_batch`.

**Cost.** An outage of a stream's storage that outlasts `step_retry_s` halts the run. Before, it skipped batches.
