# A new main process loses the numbers that only rank zero sets

Ids: 9c8-late-5. Found by the independent test of the fixes.

**How it showed.** A callback began with `total = 0`, and its start hook set that on rank zero. In a new main process it stayed 0.

**Cause.** The fix of 9c8-recipes-1 put every earlier number back.

**Fix.** If a callback's start hook asks for the rank, an earlier 0 or -1 is replaced.

**Test.** `test_a_number_that_only_rank_zero_sets_replaces_its_placeholder`.

**Cost, and what stays.** Such a callback that notes an initial value of exactly 0 or -1 notes a later one, as before that fix. Another placeholder still stays.
