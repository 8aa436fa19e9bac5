# The warm-up sets a finished future back

Id: 9c8-repeats-5. The independent test of the changes to `on_step` showed it. No release had it.

**How it showed.** A thread finished a future during the trial update. Its `result` then never returned.

**Cause.** The warm-up took that for a change by the update, and undid it.

**Fix.** An object that holds a lock, a condition, an event or a thread is left alone.

**Test.** `test_a_future_that_finishes_in_the_warm_up_stays_finished` in `test_hooks_that_borrow.py`.

**Cost.** Such an object keeps what the trial update has left in it.
