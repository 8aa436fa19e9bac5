# A long batch stalls a run with a constant global batch

Ids: 9c8-batches-5. An independent test of [the first fix for 9c8-K14](a-fault-leaves-the-last-samples-untrained.md) found it.

**How it showed.** One sound batch of 25 s kept a run of two groups from committing.

**Cause.** A lone group that is overdue gets the standbys as peers. That took the stand-in's part away and called off its pass, shortly before its end.

**Fix.** No standby is let in for that reason while a stand-in works in a step with a late batch.

**Test.** `two_groups_train_a_long_batch_among_short_ones`.

**Cost.** A lone stand-in that really hangs in such a step is found by a lone group's limits, which are longer.
