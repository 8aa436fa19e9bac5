# `hold --after --wait` returns while a coordinator restarts

Ids: 9c8-endings-2. Found by the independent test of the fix for 9c8-K4, which had caused it.

**How it showed.** `hold --after 400 --wait` exited 0 at step 39, and the run trained on.

**Cause.** The leader holds and saves the run before its majority goes. The command took that for the operator's hold.

**Fix.** The status has `is_suspended` for such a hold, and the command waits on.

**Test.** `a_wait_for_a_later_hold_outlasts_the_save_before_the_coordinators_go`.

**Cost.** None.
