# An idle optimizer steps on kept zeros

Id: 9c8-step-24. The independent test of the PyTorch client showed it.

**How it showed.** With `zero_grad(set_to_none=False)` in each turn of a GAN, each Adam took all 20 steps.

**Cause.** Zeros were filled in for a call anywhere in the source.

**Fix.** One of several optimizers that has no gradient in a pass gets no zeros if the call is in a branch with its own backward pass. With the call anywhere else, the plain script may or may not step it, so that is refused.

**Test.** `TurnsThatKeepZeros` in `test_recipes.py`.

**Cost.** That refusal comes in the first pass that leaves an optimizer idle, and so may follow commits.
