# A skip in a stream costs every other shard its last batch

Ids: 9c8-tally-2. Found by the independent check of the clients' record.

**How it showed.** Three skips in one of three equal shards left nine batches untrained.

**Cause.** A stream's length was measured in trained batches, so the shard with skips passed for the shortest. A constant global batch made nothing up at all.

**Fix.** The length and each group's rest count skipped batches too. What is left at a stream's end is made up with any `global_batch`.

**Test.** `a_skip_in_one_shard_costs_the_others_no_batch`.

**Cost.** After a skip, a stream's last steps may have another size, even with a constant global batch.
