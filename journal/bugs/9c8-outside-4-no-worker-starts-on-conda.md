# No worker starts on conda-forge's Python

Ids: 9c8-outside-4. Found by the independent test of outside assumptions.

**How it showed.** Every worker raised `AttributeError` for `os.memfd_create` after its warm-up, and the job exited 1.

**Cause.** The bindings made the file for `spareline stacks` through Python, which has that call only if it was built against glibc 2.27 or newer.

**Fix.** They make the system call themselves. The package uses no other function of `os` that depends on the build.

**Test.** `test_a_python_that_was_built_against_an_old_glibc_trains`.

**Cost.** None.
