# A world size from a conditional expression gives another rate

Ids: counts-5. Found by the independent test of the fix of 9c8-K19.

**How it showed.** A script printed `data_parallel_size()`, and scaled its rate by `dist.get_world_size() if dist.is_initialized() else 1`. Two groups trained at half of DDP's rate.

**Cause.** The search for arithmetic on a read stopped at a conditional expression.

**Fix.** It follows both branches' values.

**Tests.** `test_a_script_may_keep_the_world_size_for_another_launcher`.

**Cost.** None.
