# Clipping that the warm-up passes leave out is not refused

Ids: promise-e8, which is open.

**How it showed.** A second reader of [promise-e2](late-clipping-commits-a-step.md) put `clip_grad_norm_` under `if not run.is_warmup_pass`. The step committed. A script may well do that to log the norm, which the documents advise against in warm-up passes.

**Cause.** The real pass shows a new edit, but the test of it is a warm-up pass, with the warm-up's batch and `batch_id`. That pass makes no edit, and the edit then counts as tested. By the code, it was so before that fix too.

**Fix.** None has been tried yet. To refuse an edit that its test does not show would also refuse correct scripts, which scale or mask the gradient for only some batches.
What is left to try is to run the test on the step's own batch, with `is_warmup_pass` false. A script would then log the enlarged gradients, or trip its assertions on them.

**Tests.** `test_clipping_that_the_warmup_passes_leave_out_commits_nothing` is expected to fail.
