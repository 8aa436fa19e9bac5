# A constant of an inner loop halts the run

Id: 9c8-second-2. Found by the independent test of the fixes for scripts. It came with [the fix for an inner loop's loss](an-accumulated-loss-is-refused.md).

**How it showed.** A pass read `weight` after `for weight in WEIGHTS`, or after an inner loop behind an option that was off. It was refused, since "the loop has changed the variable `weight`".

**Cause.** The same object at both ends of a pass was taken for a sign that the inner loop had no item.

**Fix.** The same object is accepted while the variable has stayed as the first pass left it, unless that pass filled it from its batch. Every new host has that value too.

**Tests.** `test_an_inner_loop_may_leave_the_same_constant_in_each_pass`, and its control `test_an_inner_loop_that_never_runs_again_may_not_leave_its_first_loss`.

**Cost.** None.
