# The guide's queue has no row for a batch that is made up

Found by reading the fixes of 9c8-user-14 and 9c8-K14 together.

**How it showed.** With `epochs=1`, two groups and one kill, the recipe raised `IndexError` for each made-up batch. The run skipped 20 sound batches and halted.

**Cause.** `run.batch_group` was said to be below the number of groups, but such a step has more batches than groups.

**Fix.** Only the recipe and the docstring: three rows for each group, and an assignment that cannot raise.

**Test.** `test_batches_that_are_made_up_have_rows_of_their_own` in `test_recipes.py`.

**Cost.** Larger statistics. A step's batches have no bound, as when a run's end is moved closer, and the queue then lacks some.

**Rejected.** Taking the number modulo the groups would add up two batches in silence.

**Still open.** A script that raises only in made-up passes gets those batches skipped.
