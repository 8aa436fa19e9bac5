# A new variable can crash a thread that reads another

Ids: 9c8-K58. It was a known issue, found by reading after [one such crash](../a-variable-set-in-the-background.md). None has been seen at these calls.

**Cause.** To add a name, glibc's `setenv` may free the array that another thread's `getenv` is going through. Spareline adds names for NCCL and for the rank when a script joins, and the script's threads may be running by then.

**Fix.** `set_variables` first puts a missing name into a new array, and frees nothing. `setenv` then only changes a value, which is safe.
To let the launcher set every name would not help hosts without one, and an empty value means something to NCCL and PyTorch.

**Tests.** `test_a_new_variable_leaves_the_array_alone_that_another_thread_may_be_reading`.

**Cost.** A copy of the array for each of about ten names.

**What stays.** The script's own `os.environ`, and `TMPDIR`, which is set at the interpreter's start or at the import if another user owns the compile cache.
