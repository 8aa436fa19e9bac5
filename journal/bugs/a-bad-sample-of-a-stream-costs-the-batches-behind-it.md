# A bad sample of a stream costs the batches behind it

Ids: DATA-23.

**How it showed.** One sample of a stream always raised. The run skipped that batch and the good ones behind it, until its budget was
used up. They stayed skipped after the dataset had been repaired.

**Cause.** Each later batch is reached by reading through the bad sample, so it raised too, and looked like one more bad batch.

**Fix.** A host says that the exception came from a stream. The leader checks and retries the batch as before, so a bad machine or a
passing error still costs nothing. Where it would have skipped the batch, it halts the run. We do not read on after an exception. A
generator that has raised looks like one that has ended, and with loader workers the others would go on, so the rest of that worker's
samples would be lost unseen. The case `stream-with-a-bad-sample` accepted only a run that reads on, so it was replaced. It now
accepts a run that skips one batch and exits 0, or one that skips none and exits 3.

**Tests.** `test_a_stream_waits_for_the_repair_of_a_sample`, since [such a run now waits](an-outage-of-a-stream-halts-the-run.md).

**Cost.** An outage of a stream's storage that outlasts `step_retry_s` halts the run. Before, it skipped batches.

**Attack.** The new case passes, and fails at 51cc3b88 with 20 skipped batches. It accepted a halt for any reason, and now demands that the
halt names the stream's exception. A stream whose batch raises in the step, and not in the loader, still has only that batch skipped.
