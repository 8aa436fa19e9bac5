# A stand-in's crash counts against its own batch

Ids: 9c8-batches-1, and the known issue 9c8-K48. An independent test of [the first fix for 9c8-K14](a-fault-leaves-the-last-samples-untrained.md) found it.

**How it showed.** With a constant global batch, one batch that crashed took every group with it. The run restored without end, or skipped a sound batch too.

**Cause.** The leader chose the batch by the host's last report, which was a heartbeat old. And the batch went to each group in turn.

**Fix.** A worker tells its launcher which batch a further pass has. A batch that has ended a process is *withheld*: it is computed only while another group has the state,
and once two groups have failed on it, only by new processes of those. The last group waits for the launcher's report before it stands in. Three seconds were too few for a process that had raised.

**Test.** `test_a_last_batch_that_crashes_is_skipped_alone_and_costs_no_restore`.

**Cost.** A step that needs such a batch pauses for each start of a process, and for five minutes if none comes. A lone survivor stands in 10 s later if the lost worker's launcher is gone too.
