# In a balanced run, a small term for each pass makes the weights depend on faults

Ids: 9c8-K26. Found by the project's list of known issues.

**How it showed.** A penalty that the step adds once, and that is under 3% of the first gradient, passed the test that a doubled list doubles the gradient.

**Cause.** The test allowed 3% for noise, whatever the kernels.

**Fix.** With exact kernels, a smaller difference is followed by a pass with each micro-batch three times. The script is refused if the third copy lacks the same term as the second.

**Tests.** `test_a_small_term_for_each_pass_is_told_from_rounding` in `test_constant_batch.py`.

**Cost.** That pass, in the warm-up of a script that sums in bfloat16.

**Rejected.** A tighter bound alone, which sums in bfloat16 would exceed.

**Still open.** Such a term with noisy kernels, and buffers, which come from the lowest group's longer pass.
