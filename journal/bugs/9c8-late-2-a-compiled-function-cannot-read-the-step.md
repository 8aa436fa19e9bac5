# A compiled function cannot read `run.current_step`

Ids: 9c8-late-2. Found by the independent test of the fixes.

**How it showed.** With `fullgraph=True` the first pass raised.

**Cause.** The fix of 9c8-recipes-12 calls `get_worker_info`, which Dynamo does not trace.

**Fix.** Compiled code leaves that call out.

**Test.** `test_a_compiled_function_reads_the_current_step`.

**Cost, and what stays.** Compiled code in a loader's worker is not refused.
