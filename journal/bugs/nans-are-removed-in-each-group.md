# A loop removes NaNs from each group's gradient

Ids: clip-f5.

**How it showed.** A loop called `nan_to_num_` on its gradient, and a batch had a NaN. The step committed with the other groups' values in those elements. Under DDP the NaN would have reached the average, and the elements would have been zero.

**Cause.** The test of an edit left out gradients that are not finite.

**Fix.** If a test's batch gives such a gradient and the loop leaves a finite one, two more passes get a random gradient and one of NaNs. A mask leaves either NaNs or the same in both. Any other edit is refused before the step commits.
If the NaN does not come again, it was the machine's. The pass is then repeated, and the edit does not count as tested.

**Tests.** `test_removing_a_batchs_nans_is_refused_before_it_commits` fails without the fix. `test_a_mask_may_cover_a_nan` and `test_a_machines_nans_that_the_loop_removes_never_commit` are its controls.

**Cost.** Such a loop trains until a batch has a NaN, and the run halts there. It also halts if a machine makes the NaN in every pass, and no machine is blamed for a NaN that the loop removes.

**Attack.** A second reader looked only for correct loops that the fix harms, and found none. They ran 14 loops with no NaN, with one in the first batch and with one in the fourth, before and after the fix, with the same outcomes.
The loops scaled the loss by a constant or with a disabled `GradScaler`, accumulated, divided by a count, logged the norm, masked, or removed NaNs from the input or in `register_hook`. Others skipped the backward pass or called `zero_grad` if a loss was not finite, for a batch or a part of it. Three also ran in float16 and bfloat16, without a NaN.
They ended with the weights of plain PyTorch, or handed the NaN in where that has one too. It was one process on a CPU, so no leader retried or skipped a batch.
Two refusals are older than the fix: that of an enabled `GradScaler`, and "no parameter has a gradient" for a loop that skips the very batch of its warm-up.
