# `zero_grad` between two steps of a pipeline is refused

Ids: 9c8-gpu-2. Found by the long suite on the fake GPU.

**How it showed.** `test_a_sharded_model_on_gpus_launches_in_one_order[fsdp+pp-1]` halted in its first step that throws a pass away.

**Cause.** A schedule's step counted as a declared block, before which no change is allowed, and not as a further backward pass.

**Fix.** Before a schedule's step, a gradient may have been dropped or zeroed, as before any backward pass.

**Tests.** `test_a_gradient_may_be_dropped_between_two_steps_of_a_pipeline`.

**Cost.** None.
