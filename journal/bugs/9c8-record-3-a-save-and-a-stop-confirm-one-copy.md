# A save and a stop confirm a checkpoint that has one copy

Ids: 9c8-record-3. Found by the independent test that checks a recorded load against the promises.

**How it showed.** A run without a store was held and saved. Both machines with that checkpoint were lost, and a third saved it again. `checkpoint save` and `stop --wait` exited 0 with the step on one disk.

**Cause.** Both took the log's word, and the log only knows that a checkpoint had two copies once. A stop also went ahead as soon as each shard had one live copy.

**Fix.** `is_spread`, which already decided the durable step, now also decides when a stop may end. The status lists the checkpoints that fail it as `fragile`, and neither command confirms one of those. `save` has the leader count anew first.
No host can be asked after the end, so a stop logs that list. A fragile checkpoint then does not count as confirmed in the bound on rollbacks either. Hosts that a clean stop has sent away count with what they had then, or a resumed run could confirm nothing before they are back.

**Tests.** `a_checkpoint_that_has_lost_its_holders_confirms_no_save_and_no_stop`, `a_stop_waits_until_a_lost_copy_is_made_again` and `the_disks_of_a_cleanly_stopped_run_count_while_it_waits_for_its_hosts`.

**Cost.** A new kind of entry, and a field in the run state. Without a store, a stop exits 1 if the holders of its checkpoint are down, although their disks may be sound. It may wait `final_save_s` for another copy first.

**Not taken.** Logging the live holders in place of the listed ones would have needed no new entry. But a restore would then no longer wait for the holders that are only down.

**Tried.** At first only the hosts that the stop itself had dismissed counted. The pre-emption of a held and saved run then failed if its signals came three seconds apart. So a host that has left for a SIGTERM counts too, once all that have slots have had theirs.
`a_host_whose_sigterm_came_first_still_counts_at_the_end_of_its_job` shows that.
