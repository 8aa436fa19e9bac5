# Lightning's `on_train_batch_end` finds no gradient

Ids: 9c8-recipes-6. Found by the independent test of the clients and connectors.

**How it showed.** A logged norm was 0, and a buffer of squared gradients stayed 0.

**Cause.** Both trainers' hooks were denied the gradient, although only Hugging Face clears it after the update.

**Fix.** Lightning's commit sees it. For a hook after the commit, it is kept if that hook names `grad`, `grad_norm` or `clip_grad_norm_`.

**Test.** `test_the_applied_gradient_is_there_in_the_commit_and_after_it`.

**Cost, and what stays.** Such a hook costs a copy of the gradient until its step's validation ends. One that reaches `grad` only through another object's method, and a repeat for a lost main group, still find none.
