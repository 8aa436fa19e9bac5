# A test's NaN lands in a pass that is thrown away

Ids: tests-a1.

**How it showed.** `test_a_flipped_bit_and_a_nan_reach_no_commit_or_checkpoint` once waited in vain for an eviction. The host had taken the order to write a NaN, and the run trained on with finite losses.

**Cause.** The fault was in the test. Before step 22, the host of group 1 runs one warm-up pass to test a pattern of writes to its gradients that it has not seen before.
The order was taken between steps 21 and 22, so the NaN most likely went into that pass, whose gradient is thrown away. A run that notes its warm-up passes shows one at just that step.

**Fix.** The test's script takes that order only in a pass that counts. The test itself is unchanged, and its fault can no longer miss.

**Tests.** That test.

**Cost.** None.

**Attack.** A second reader agreed that the test is as strict as before. The failed run did not note its warm-up passes, so the cause is inferred from a later one.
