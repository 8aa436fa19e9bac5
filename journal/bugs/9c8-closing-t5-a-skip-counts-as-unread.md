# An earlier run's skip counts as an unread batch

Id: 9c8-closing-t5. The independent test of the operator's tools found it.

**How it showed.** After `--from-store` of a stream that had skipped a batch, the closing line said that groups had left one batch unread. The samples were right.

**Cause.** The batches that the earlier run has missed are measured against its furthest shard, which includes that skip.

**Still open.** No fix was tried. `closing_t5` shows it.
