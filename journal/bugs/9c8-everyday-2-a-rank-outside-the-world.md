# Lightning's rank is outside its world

Ids: 9c8-everyday-2. Found by the independent test of everyday scripts.

**How it showed.** `DistributedSampler(data, trainer.world_size, trainer.global_rank)` raised in all processes but one. A stream that was split by these two numbers was refused for its first batch.

**Cause.** `global_rank` is 1 in a process that is not the main one, so that `if global_rank == 0` keeps it from writing. `world_size` is 1.

**Fix.** The rank is 0 while a hook builds a loader, if that hook reads `world_size`. `is_global_zero` stays as it is. A streaming dataset that was split by node in a world of one counts as whole, wherever that was done.

**Tests.** `test_a_process_that_is_not_the_main_one_may_split_by_its_rank`, `test_a_split_by_node_in_a_world_of_one_leaves_a_stream_whole`.

**Cost.** In such a hook, code under `if global_rank == 0` runs in every process.

**What is left.** Other arithmetic on the rank, in `setup` or in a pass, still differs between processes. The same rule for `setup` would let all of them write what rank zero prepares.
