# Lightning's `all_gather` adds no dimension

**Found by** the independent test of everyday scripts, as a lead.

**How it showed.** `self.all_gather(x)` returned `x` itself, where DDP returns one row for each rank. So `.sum(0)` or `.mean(0)` ran over the batch, without an error. The result also kept its gradient without `sync_grads`.

**Cause.** `SparelineStrategy` inherited the method from `SingleDeviceStrategy`.

**Fix.** It returns what DDP returns with one rank.

**Test.** `test_all_gather_stacks_the_ranks_as_under_ddp`.

**Cost.** A script that counts on no further dimension while `world_size` is 1 must drop it, as under DDP with one device.
