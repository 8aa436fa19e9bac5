# A bad first batch halts a stream at its end

Ids: 9c8-data-10. Found by the independent test of the data.

**How it showed.** The run skipped batches beyond its shard's end, until it halted for its budget.

**Cause.** A pass past the end has the warm-up's batch, which was the bad one. Only a vote ended the run, and a gradient that is not finite gets none.

**Fix.** A host reports a pass past the end whatever its gradient. The review finishes the run if a step has a pass past the end and a failed one, and no group is behind.

**Test.** `test_a_stream_whose_first_batch_is_bad_finishes`.

**Cost.** None.
