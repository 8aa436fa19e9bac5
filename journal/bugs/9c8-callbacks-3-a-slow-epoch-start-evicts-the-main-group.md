# A slow hook at an epoch's start evicts the main group

Id: 9c8-callbacks-3. Found by the independent test of the trainers' fixes.

**How it showed.** With a hook that takes 4 s on every worker, the main group was evicted. With a long silent upload inside `run.evaluating()` there, its step was handed over each time.

**Cause.** Since those hooks belong to the step before, the others wait while the main group calls them, so it was late by itself. Its patience did not learn from them.

**Fix.** Every group declares them with that patience, which learns from them too.

**Test.** `test_a_slow_hook_at_an_epochs_start_is_waited_for`.

**Cost.** A hang in such a hook costs as much as one in a save. A hook that is slow on every worker still takes its time twice.
