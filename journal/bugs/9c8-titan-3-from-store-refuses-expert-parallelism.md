# `--from-store` refuses expert parallelism

Ids: 9c8-titan-3. Found by the independent test of Megatron.

**How it showed.** A run without expert parallelism could not be continued with it.

**Cause.** Megatron marks the experts' parameter groups by `is_expert_parallel`, which was compared like a hyperparameter.

**Fix.** That key is neither compared nor inherited, like the names of a group's parameters.

**Tests.** `test_the_experts_may_move_to_a_group_of_their_own`.

**Cost.** None.
