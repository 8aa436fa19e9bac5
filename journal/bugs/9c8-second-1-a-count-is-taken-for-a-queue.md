# A count for each dataset is taken for a queue

Id: 9c8-second-1. Found by the independent test of the fixes for scripts. It came with [the fix of a queue's rows](9c8-user-14-two-batches-share-a-row.md).

**How it showed.** Each shard read its own dataset, and `samples[run.batch_id.group] = n` counted them for the log. With a third group the run halted. If the tensor had spare rows, datasets that nobody read got counts.

**Cause.** Every statistic with only that row filled was taken for a queue, even another one that had it by chance.

**Fix.** A statistic that training does not read is left alone, and so are the others once each tensor that is filled by that field is known. A script that also looks something up by that field may mean the shards, so its row is never moved: a run that has grown halts instead.

**Test.** `test_only_a_row_that_training_reads_is_refused`.

**Cost.** A log with a row for each batch adds up two of them after a resize, unless it uses `run.batch_group`. Sums for each shard that training reads need `skip_checks("shared-rows")` in a run that has grown.
