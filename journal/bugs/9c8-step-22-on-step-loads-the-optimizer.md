# An `on_step` that loads the optimizer halts the run

Id: 9c8-step-22. The independent test of the PyTorch client showed it.

**How it showed.** The run halted for a change of `param_groups`.

**Cause.** The load assigns `state` and `param_groups`, which were watched by identity.

**Fix.** Those two are passed over, since their contents are saved.

**Test.** `ResetOfTheOptimizer` in `test_recipes.py`.

**Cost.** None.
