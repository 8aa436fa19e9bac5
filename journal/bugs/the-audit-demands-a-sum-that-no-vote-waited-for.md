# The audit from outside demands a sum that no vote waited for

Ids: steady-a3.

**How it showed.** On a loaded machine, `make test-outside` failed in `blackout-before-saving`, with "the sum was stored, and yet" step 15 was computed again. Its gradients matched.

**Cause.** The checker was wrong, also at 51cc3b88. With `stored_sums = "auto"` on a slow disk, votes do not wait for the sum, and a later entry lists it. The blackout came 50 ms after the commit, and before that entry. [CHECKPOINTS.md](../../docs/CHECKPOINTS.md) allows the last step to be computed again in that mode, and the checker's own description exempts it. But its code took a step for the last only if no later one ever committed, and one does after the replay.

**Fix.** The last step before a restore is judged apart, by `last_sum_is_used`, unless `stored_sums = "sync"`. That finding is a lead: it still fails the audit, and is only printed under `--only-breaches`, like the other findings that a busy machine can cause. Every finding of the old checker is still reported.

**Tests.** The failed record gives six leads and no breach. It gives six breaches if it is read as `"sync"`, and six if step 14 is marked as computed again.

**Cost.** In `"auto"`, CI no longer fails on a last step that is computed again.

**Review.** A second reader compared the change with the checker's description and with CHECKPOINTS.md, and agrees that the old rule demanded more than `"auto"` offers.
That a vote need not wait for its sum is the cause of known-11, which was open then. [Its fix](the-last-step-gets-other-weights.md) has made this finding a breach again, and `last_sum_is_used` is gone.
