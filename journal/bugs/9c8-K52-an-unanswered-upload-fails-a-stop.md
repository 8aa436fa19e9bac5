# An upload that gets no answer fails a stop

Ids: 9c8-K52. It was a known issue.

**How it showed.** By reading: an upload may take `shard_transfer_s` and the time of its bytes, which for a shard of 250 MB is more than a stop waits for progress.

**Cause.** A bucket is silent while it receives, so only that deadline ends a request that it has lost.

**Fix.** If a stop has seen no progress for a third of `final_save_s`, the shard's other holder uploads it too. The first to finish cancels the other. That needs half of the shards to have arrived, and no transfer to have shown a narrow link, because second uploads would slow such a store down.

**Tests.** `a_stop_has_the_other_holder_send_a_shard_whose_upload_gets_no_answer`.

**Cost.** A shard may be sent twice. There is no second upload of a shard with one holder, or while the first has all of `store_mbit`.

**Not taken.** A shorter deadline in a stop would begin a slow upload again and again.
