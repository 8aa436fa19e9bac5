# A write to a named sample reaches the dataset

Ids: 9c8-kept-3. Found by the independent test of the fixes for scripts.

**How it showed.** After `for sample in samples:` at the top of a script, a pass's write to the last sample added up from epoch to epoch, which gave wrong weights.

**Cause.** The loop's variable names that sample, so since 9c8-K32 it was not copied.

**Fix.** Such an object keeps its identity, and gets its attributes back at `run.step` or when the pass raises.

**Tests.** `test_a_write_to_a_named_object_ends_with_its_pass`.

**Cost.** A pass's write through the object's global name is undone too. The log says so.
