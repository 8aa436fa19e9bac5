# `--weights-only` refuses a pruned layer

Ids: 9c8-scripts-1. Found by the independent test of the clients.

**How it showed.** The attribute `weight` of `prune` or `weight_norm` was called a copy of the initial weights.

**Cause.** The fix of 9c8-public-3 went by values alone.

**Fix.** An attribute with an autograd history is derived in each pass, and is left out.

**Tests.** `test_a_weight_that_each_pass_derives_is_no_copy`.

**Cost.** None.
