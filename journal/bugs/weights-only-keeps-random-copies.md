# After `--weights-only`, copies of the weights stay random

Ids: 9c8-public-3. Found by the independent test that restaged public bug reports.

**How it showed.** An optimizer had made float32 masters when it was built. The first update wrote the random weights back over the loaded ones. An EMA in `state` began at the random weights. Both runs exited 0.

**Cause.** The weights are replaced after the script has built everything, and the rest stayed as it was built.

**Fix.** `state/copies.py` finds the copies before the load, also in another type, and refills them after it. A set of tensors counts as copies if it matches by names, by order or by an optimizer's key, and one of them has elements that differ. A copy whose source is ambiguous, a whole copy of a sharded weight, and one in a module that is not saved are refused.

**Tests.** `test_copies.py`.

**Cost.** A reference model that is meant to keep the script's own weights must be outside `state`, and excluded. A stored run that began with stale copies cannot put its step 0 together again. One flat vector of all weights, and plain tensors outside any module and `state`, are not found.

**Not taken.** Matching by values alone would fill a moment that begins as zeros with the loaded bias.
