# A count that a hook sets is refused

Ids: ports-e4. It is open.

**How it showed.** [A port of I-JEPA](../the-ports-again.md) was told to compute its schedulers' count from `run.current_step`. Its hook then assigned `scheduler._step` and called `scheduler.step()`, which is right, and was refused again.

**Cause.** The source does not show that `scheduler` in the hook is `self` in the method. So in an update, to assign another object's attribute does not count as coming before a read of it.

**Fix.** None yet. The refusal comes before step 1, and its other two remedies work: `state=` and `host_local` each gave plain PyTorch's weights through all faults.

**Tests.** `test_a_hook_may_set_a_schedules_count_before_it_advances_it` is expected to fail.
