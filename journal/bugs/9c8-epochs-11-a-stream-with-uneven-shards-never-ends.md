# A stream with uneven shards never ends

Ids: 9c8-epochs-11. Found by the independent test of the fixes for epochs and loaders.

**How it showed.** A group was killed near the end of its shard, which was a batch shorter than the other. All batches were made up, and then the next step was tried for ever. A skipped batch had the same effect.

**Cause.** The short shard always counted as behind the end of the long one, so each review began the step anew.

**Fix.** No group has to get further than the shortest shard. The audit now accepts a last step in which a group has computed only another's batch.

**Tests.** The `uneven` row of `test_a_kill_leaves_no_sample_untrained`. The simulator's streams have no end.
