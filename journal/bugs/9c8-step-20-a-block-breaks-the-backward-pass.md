# `run.evaluating()` before `backward` makes that raise

Id: 9c8-step-20. The independent test of the PyTorch client showed it.

**How it showed.** Autograd said that a batch norm's buffer had been modified, and the worker was evicted.

**Cause.** The block wrote every buffer back, which autograd counts.

**Fix.** It writes through `.data`.

**Test.** `PlotBeforeTheBackwardPass` in `test_recipes.py`.

**Cost.** None.
