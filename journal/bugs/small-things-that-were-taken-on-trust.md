# Small things that were taken on trust

**A reloaded edit was trained.** Only a file's first text was kept, so `importlib.reload` of an edited module went unseen if only the batch function used it. The run ended with status 0 and other weights.
Each other text that a file is loaded with is now kept too, and the host exits before its next gradient. Unlike a first import, a reload counts inside an evaluation as well, because it changes a module that passes use.
A reload before the `Run` is made does not, since a script may generate a module. Test: `test_an_edit_that_is_reloaded_does_not_reach_a_gradient`.

**A `.pth` file skipped the guard of the compile cache.** Python runs such files before `sitecustomize`, and `tempfile` remembers its first choice. The guard now checks a choice that has been made already.
Test: `test_a_compile_cache_that_others_can_write_to_is_not_used`.

**The age of the last commit followed the wall clock.** Entries are stamped with the leader's start plus its monotonic clock, and the status subtracted that from the wall clock. After a jump of a day the age
stayed 86,400 s, which pages. Using this process's start plus its monotonic clock would fail on a follower that has started after the jump. So the present is now the latest entry's stamp plus the time since it arrived.
A coordinator that catches up takes those entries for new. Test: `the_age_of_the_last_commit_does_not_follow_the_wall_clock`.

**Large integers in `stats` were rounded.** They pass through float64, and their top digit through a sum in float32. More digits would change the layout of the stored sums, which older runs have.
Refusing the total would come after the commit, and again in every replay. So each group's integer is refused before its vote, from 2^53 on, or less with more than 128 groups. The check reads the floats in the wait
that the divisor needed anyway. Test: `test_an_integer_is_summed_exactly_or_refused`.
