# A dataset that grows keeps its first length

Ids: 9c8-recipes-3. Found by the independent test of the clients and connectors.

**How it showed.** Samples that `on_step` added were never trained on.

**Cause.** The length is read once, and the order of all batches follows from it.

**Fix.** A new length halts the run before its batch, and the error names batch functions by step.

**Test.** `test_a_dataset_that_grows_is_refused`.

**Cost, and what stays.** One call of `len` for each batch. `skip_checks("repeatable-data")` keeps the first length.
