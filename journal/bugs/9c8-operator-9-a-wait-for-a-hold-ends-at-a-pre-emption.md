# A wait for a later hold ends at a pre-emption

Ids: 9c8-operator-9. Found by the second independent test of the operator's tools.

**How it showed.** `hold --after 400 --wait` exited 0 at step 18, and the next job trained on.

**Cause.** It took any stopped run for a held one.

**Fix.** It waits until the run stands still at that step or later. It fails if the run finishes earlier.

**Tests.** `a_stop_ends_no_wait_for_a_later_hold_and_leaves_no_bad_copies`.

**Cost.** None.
