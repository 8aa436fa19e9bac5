# A warm-up wrapper halts the run at its hand-over

Ids: 9c8-modes-5. Found by the test of the fix for 9c8-step-3, which caused it. No release had it.

**How it showed.** A wrapper stepped a cosine once its warm-up was over. With both in `schedulers=`, the cosine was stepped in the warm-up too, and the hand-over raised. Without a list, the script was refused.

**Cause.** Only the first update was tried.

**Fix.** A holder whose code mentions another object's `step` is tried for up to 65,536 updates. Without a list, the inner scheduler is then left to it. A list of both is refused before the first step.

**Tests.** The two of a hand-over in `test_stepped_once.py`.

**Cost.** Those calls at each start. A later hand-over, or one in a function outside the class, is not found: without a list it is refused at the start, and with a list of both only when it comes.

**Not taken.** The code alone cannot decide, since the call may be in a branch that is never taken.
