# A recipe is refused in the middle of its run

Ids: titan-9.

**How it showed.** A mixture-of-experts model whose data had one masked document in 200 trained for 25 steps. Then the job ended with a refusal.

**Cause.** Each pass compared its batch's counts of tokens, to see whether the auxiliary loss could be normalized as in plain torchtitan.

**Fix.** `check_objectives` decides from the recipe. With an auxiliary loss, every part of the loader must be one that is known not to mask. Passes no longer refuse.

**Tests.** `test_a_loader_that_may_mask_is_refused_before_any_batch_is_masked`, and the case `titan/refusal-in-the-middle-of-a-run`.

**Cost.** Such a model with a processor of the user's own needs `normalize_losses_per_group=True` even if it masks nothing. The option then changes no result.

**Attack.** The fix was read by someone else, and its tests fail without it. No further case was built.
