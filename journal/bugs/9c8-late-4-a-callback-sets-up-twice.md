# A Lightning callback repeats its set-up at first use

Ids: 9c8-late-4. Found by the independent test of the fixes.

**How it showed.** With accumulation, an `on_train_batch_end` that opens its file at first use opened it again, and raised.

**Cause.** The fix of 9c8-recipes-8 set the attribute back after the warm-up.

**Fix.** A call that switches a flag or binds another kind of object is not undone for that callback.

**Test.** `test_a_set_up_at_first_use_happens_once`.

**Cost, and what stays.** That one call stays in the callback's counts.
