# A lone group's gross error commits

Ids: 9c8-K21. Found by the audit of the known issues, and shown by the independent test of the record.

**How it showed.** With one of two groups down, a gradient that was 100,000 times too large committed.

**Cause.** Without a second group, any finite result counted as usable. A run of one group did not even have a range of usual norms.

**Fix.** `review/lone.rs`. The group repeats the pass. If the outlier stays, a returning group or a set of spares computes it. A caught machine cannot confirm itself. A lone group has its own range, which judges no other group.

**Tests.** The first four of `testing/sim/tests/arithmetic.rs`.

**Cost.** A pass for each real outlier of a lone group. With spares, the first of its size also stalls the run for a resync, for up to ten minutes. A caught machine that is left alone with an outlier halts the run after that time.

**What failed.** The lone range first followed the rule of the shared one. One spike then lifted its lower end a thousandfold, so that all ordinary steps after it were outliers, and were computed twice.

**What stays.** Without another machine, a fault that repeats looks exactly like a real outlier, and commits. So it does if there are fewer spares than ranks, or if the ranks can only start together.
