# An evaluation never calls `train()`

Id: 9c8-step-1. The independent test of the PyTorch client showed it.

**How it showed.** LeViT empties a cache in `train(True)`. Every evaluation after the first used the first one's attention biases.

**Cause.** `eval()` was undone by assigning `training`.

**Fix.** From the root down, each module whose mode differs gets a call of `train` with its own earlier mode. One `model.train()` would also leave frozen submodules' overrides switched on.

**Test.** `test_an_evaluation_switches_a_derived_model_by_its_own_train_method` in `test_eval_modes.py`.

**Cost.** None.
