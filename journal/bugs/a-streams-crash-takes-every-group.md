# A stream's crash takes every group

Ids: 9c8-batches-4. An independent test of [the first fix for 9c8-K14](a-fault-leaves-the-last-samples-untrained.md) found it.

**How it showed.** With a constant global batch, a sample that crashed a stream's reader ended all workers, after each restore again.

**Cause.** Each stand-in sought to the same sample.

**Fix.** The batch is [withheld](a-stand-ins-crash-counts-against-its-own-batch.md) from all groups but its own, and the run pauses between that one's tries.

**Test.** `a_withheld_batch_waits_for_a_taker_and_a_second_group`.

**Cost.** None beyond that of withholding.
