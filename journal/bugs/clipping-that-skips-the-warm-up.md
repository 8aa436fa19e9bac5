# Clipping that the warm-up passes leave out is not refused

Ids: promise-e8.

**How it showed.** A second reader of [promise-e2](late-clipping-commits-a-step.md) put `clip_grad_norm_` under `if not run.is_warmup_pass`. The step committed. A script may well do that to log the norm, which the documents advise against in warm-up passes.

**Cause.** The real pass showed a new edit, but the test of it was a warm-up pass, with the warm-up's batch and `batch_id`. That pass made no edit, and the edit then counted as tested.

**Fix.** The test repeats the pass that showed the edit, with its batch, its `batch_id` and its seed. If the edit has changed a norm, one plain warm-up pass shows whether the loop makes the same edit there. If it does not, the test runs with `is_warmup_pass` false.
Clipping below its limit changes nothing, and the first pass that reaches the limit is a new kind of edit.

**Tests.** `test_clipping_is_refused_before_it_commits` fails without the fix in all six cases. The forerunner of `test_a_declared_mask_that_begins_after_the_warmup_costs_no_pass` and the forerunner of `test_a_loop_may_assert_on_its_gradient_in_every_pass` are its controls.
The script `GradientNoiseThatIsMeantForEachGroup` had used this bug to get past the check. It now calls `skip_checks("gradient-edits")`, as the documents say, and must still give plain PyTorch's weights.

**Cost.** A test takes one more pass, and loads its batch for each pass. A loop that edits its gradient in another way outside warm-up passes sees huge gradients there, after a warning. If it asserts on them, its process ends.

**Attack.** A second reader found that a loop which gives one batch no weight was now refused, which is [clip-f3](a-batch-without-weight-is-refused.md). They checked the change of `GradientNoiseThatIsMeantForEachGroup`: it still demands plain PyTorch's exact weights, and now has noise in its warm-up passes too.
The author had tried the following. Eleven harmless edits, among them centring, a projection, random masks and a decay, began in step 2 in float32, bfloat16 and float16. One was refused, which is [clip-f2](a-decay-in-float16-is-taken-for-clipping.md). Clipping of one row was not, which is [clip-f1](clipping-of-a-few-rows-is-not-refused.md).
The scripts that edit gradients got the same verdicts on the fake GPU. No real GPU was used.
