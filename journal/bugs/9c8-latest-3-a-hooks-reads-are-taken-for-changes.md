# A hook's reads are taken for changes of the data

Id: 9c8-latest-3. Found by the independent test of the last fixes. It came with [the fix for hooks](9c8-everyday-3-a-hook-finds-the-loader-empty.md).

**How it showed.** A dataset counted its reads, and a hook went through `trainer.train_dataloader`. The run halted with "a hook changed `dataset.reads`".

**Cause.** What loading changes was accepted only while Spareline loaded a batch, or in an evaluation.

**Fix.** It is also accepted while that loader loads a batch for a hook. What the hook does between two batches is still compared.

**Test.** `test_a_dataset_may_count_what_a_hook_reads`.

**Cost.** The watched values are read twice for each such batch.
