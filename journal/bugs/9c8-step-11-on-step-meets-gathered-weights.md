# `on_step` meets FSDP2's gathered weights

Id: 9c8-step-11. The independent test of the PyTorch client showed it.

**How it showed.** A rank died in an evaluation, and `on_step` of its mate raised.

**Cause.** Only a pass put the shards back.

**Fix.** So does each update that does not directly follow a pass.

**Test.** `test_on_step_has_the_shards_after_an_evaluation_in_which_a_rank_is_lost` in `test_repeated_work.py`.

**Cost.** None in a usual step.
