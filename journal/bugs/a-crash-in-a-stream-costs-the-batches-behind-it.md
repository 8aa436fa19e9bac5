# A crash in a stream costs the batches behind it

Ids: 9c8-data-7. Found by the independent test of the data.

**How it showed.** One sample of a stream's batch 20 made its process segfault. The run skipped batch 20, and then 21, 22 and so on, which no process had read.

**Cause.** Each new process crashed while it sought through batch 20. The leader counted that against the group's next batch.

**Fix.** A host tells its launcher when it seeks, and a crash there counts against no batch. The leader's own view of the host's phase
would not do, since that is a heartbeat old. A report for every load would grow without bound, and every try after a crash begins with a seek.
The group tries again with each new process. The status names its batch, and `awaits_data` fires the alert. A crash in the step function still gets its batch skipped.

The case that found this demands a skip or a halt as its set-up, and now gets neither. Batch 20 is not skipped either, because an outage can crash a reader too, as by SIGBUS on a mapped file.

**Test.** `test_a_stream_waits_for_the_repair_of_a_sample[crash]`.

**Cost.** The group stays out until the sample is repaired. Its tries are as far apart as a process takes to start, and those pauses do not grow.
