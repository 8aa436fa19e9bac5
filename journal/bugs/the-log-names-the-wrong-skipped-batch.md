# After a resize, the log names the wrong skipped batch

Ids: 9c8-data-13. The independent test of the data found it.

**How it showed.** Batch 150 of group 1 raised in a run that had grown from two groups to three. The log and the status named a sound batch that had been trained.

**Cause.** A skip recorded the group's own count. A script's `BatchId` keeps the layout that the run began with.

**Fix.** Skips, evictions and halts name a batch as the script does. The same mistake went the other way: the leader took a script's name in the report of a fatal exception for a count,
so after a resize such a batch was never skipped. The history and `steps.jsonl` keep the counts, from which audits work out the order of the batches.

**Test.** `a_skip_after_a_resize_names_the_batch_as_the_script_does`.

**Cost.** None. Skips that an earlier version has logged keep their names.
