# A read from the GPU in a compiled function raises `RecursionError`

Ids: none. Found by the test for 9c8-K31.

**How it showed.** Once the reads were guarded, as in a group on NCCL, `item()`, `tolist()` or `equal()` inside `torch.compile` raised `RecursionError`.

**Cause.** After the graph break, the compiler took the guard for a new function to compile. Its branch for the compiler calls the method, which is the guard again.

**Fix.** The guard is never compiled as a function of its own.

**Tests.** `test_guarded_reads_can_be_compiled_and_pickled`.

**Cost.** None.
