# An empty shard finishes the run

Ids: DATA-13.

**How it showed.** With two files for three groups and `epochs=3`, the run stopped after step 0, and exited 0.

**Cause.** An epoch without a batch was refused only for a stream without an end. With `epochs=`, it looked like the end of the data.

**Fix.** An empty epoch is always refused. So is a shard that ends before it has the microbatches of one step.

**Tests.** `test_a_shard_without_data_for_a_step_does_not_finish_the_run`.

**Cost.** None.
