# Three values that no host sees change

Ids: scripts-a1, scripts-a2, scripts-a3. They are open.

**How it showed.** Each of these scripts finishes on three hosts in turn, with other weights than plain PyTorch's.

- scripts-a1: an object outside the state counts evaluations, and the loop calls `run.stop()` when it says so. A new host counts from zero, so the run ends later.
- scripts-a2: from some step on, a helper takes items from `itertools.cycle`. A new host takes the first again.
- scripts-a3: a helper appends a statistic of its first batch to a list, and divides by it. That batch is the warm-up's.

**Cause.** The code after `run.step` is not followed into objects, a library's iterator does not show its place, and the values are first read after a process's first pass.

**Fix.** None yet. The usual form of each is read from the source and refused: a variable of the loop that counts towards the stop, a `next` in the loop itself under a condition on the step,
and an assignment behind a flag.

**Tests.** `test_a_value_that_no_host_sees_change_trains_nothing_else` in `test_open_bugs.py` is expected to fail.
