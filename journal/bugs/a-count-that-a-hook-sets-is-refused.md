# A count that a hook sets is refused

Ids: ports-e4, batch-f6.

**How it showed.** [A port of I-JEPA](../the-ports-again.md) was told to compute its schedulers' count from `run.current_step`. Its hook then assigned `scheduler._step` and called `scheduler.step()`, which is right, and was refused again.

**Cause.** The source does not show that `scheduler` in the hook is `self` in the method. So in an update, to assign another object's attribute does not count as coming before a read of it.

**Fix.** It does count if only methods read the attribute, through `self`, and every call of such a method follows an assignment to that same object's attribute in the same block.
Another spelling, such as a method that calls a second one which reads the count, is still taken for a count that the object keeps, and needs `state=` or `host_local`.

**Tests.** In `test_a_hook_may_set_each_schedules_count_before_it_advances_that`, the two right hooks fail without the fix. It replaces the expected failure.

**Cost.** None that we know of.

**Attack.** By its author, with the test's four wrong hooks: one of two schedules is not set, is set too late, is set only in some steps, or the variable names another object at the call. Each is refused before step 1. The port was not run again.

A second reader ran eight more wrong hooks. Two passed, with a count that was one too high (batch-f6): they advanced a second schedule through `getattr`, or in a lambda whose parameter hid the first one's name. Both are refused again, and are the cases `by name` and `hidden`, which fail without that.
The test is stricter than the expected failure that it replaces, since it also compares the rate in each step.
A third reader only read the fix of batch-f6, for correct loops that it harms. It narrows the exception that ports-e4 made, so it refuses nothing that was accepted before that. A right hook is refused again if the statement with the call has any lambda.
