# An auxiliary loss halts the run

Id: 9c8-repeats-2. The independent test of the changes to `on_step` showed it. No release had it.

**How it showed.** A module kept its auxiliary loss in an attribute that began as a zero, and the main group evaluated in `on_step`. The states differed in every replay.

**Cause.** What the evaluation left there was saved as a change by the update, in one group only.

**Fix.** Nothing is saved from a place in which a pass has left a tensor with a history.

**Test.** `test_an_auxiliary_loss_that_an_evaluation_leaves_is_no_state` in `test_hooks_that_borrow.py`.

**Cost.** One more look at those places in an update with user code.
