# Two sound reads of the world size are refused

Ids: counts-2, counts-3. Found by the independent test of the fix of 9c8-K19.

**How it showed.** A script took `data_parallel_size()` under Spareline and `WORLD_SIZE` otherwise. A pipeline had `batch_size = 4 * stages`. Both had trained rightly, and were refused.

**Cause.** The check judged a branch that never runs, and took every batch size for the run's.

**Fix.** A read is allowed if the other branch assigns `data_parallel_size()` to the same name. A sharded script's plain `batch_size` may be a multiple of its group's size.

**Tests.** `test_world_size.py`.

**Cost.** A sharded script that calls its global batch `batch_size`, and scales a rate by it, passes as it did before the fix of 9c8-K19.
