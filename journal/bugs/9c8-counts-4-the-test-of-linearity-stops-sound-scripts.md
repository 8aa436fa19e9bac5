# The test of linearity stops sound scripts

Ids: 9c8-counts-4. Found by the independent test of the counting fixes, with 9c8-counts-6.

**How it showed.** A `for` loop died of its own assertion on the gradient, inside `scaling_gradients()` or on a float16 gradient's buffer. A script that put back a copy in two blocks was refused.

**Cause.** The warm-up enlarges the gradient by 2^20, which trips guards and overflows float16. A copy shrank once in each block, and the factor -1 cannot measure a square.

**Fix.** A block swallows what the enlarged gradient makes it raise, and the test is then void, as under `run.train`. The factor leaves room in float16. A finding over several blocks counts only if one block alone shows it.

**Tests.** The last three in `python/tests/test_gradient_clipping.py`.

**Cost.** Up to three more warm-up passes for each block, only after a finding.

**What stays.** A `for` loop still dies of such a guard in a sharded model, where other ranks may wait in the block, or of a limit on a buffer of `MasterWeights`. Clipping is missed if a later block puts back a copy of its result.
