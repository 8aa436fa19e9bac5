# An evaluation leaves the model of `MasterWeights` in training mode

Id: 9c8-trainers-9 and 9c8-step-17. The independent test of the trainers, and that of the PyTorch client, showed it.

**How it showed.** Under Megatron, `run.evaluate` gave a loss with dropout in it.

**Cause.** It called `eval()` on the `MasterWeights`, which did not keep its derived modules.

**Fix.** `training/modes.py` switches and restores the model and the derived modules, with those that are excluded from the state.

**Test.** `test_an_evaluation_switches_a_derived_model_by_its_own_train_method` in `test_eval_modes.py`.

**Cost.** None.
