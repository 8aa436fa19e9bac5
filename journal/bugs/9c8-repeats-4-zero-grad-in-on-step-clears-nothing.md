# `zero_grad` in `on_step` clears nothing

Id: 9c8-repeats-4. The independent test of the changes to `on_step` showed it. No release had it.

**How it showed.** After `zero_grad` and a backward pass of its own, `on_step` read the applied gradient in the parameters that this pass had not reached.

**Cause.** The applied gradient was hidden from all of PyTorch, so `zero_grad` found nothing to clear.

**Fix.** `zero_grad` sees it.

**Test.** `test_on_step_can_clear_the_gradient` in `test_hooks_that_borrow.py`.

**Cost.** Such a call copies each gradient once.
