# A cache in shared memory starts a loader's workers anew in every step

Id: 9c8-grown-2. Found by the test of the fix for long lists and arrays, which caused it.

**How it showed.** The watch took each write of a worker to a NumPy array over shared memory for a change by the script. Comparing 16 MiB also took 9 ms in each step, and up to 68 ms for a transposed array.

**Cause.** Every writable array was compared, through a new copy in C order.

**Fix.** An array over shared memory is not compared, since the workers have no copy of it that could become old. Others are compared in place, in the order of their memory. That takes 3 to 5 ms for 16 MiB, 10 ms if the array has gaps, and 0.2 ms for 1 MiB.

**Tests.** `test_a_cache_that_the_workers_fill_does_not_end_them`, `test_the_workers_start_anew_after_a_change`.
