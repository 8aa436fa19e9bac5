# What `on_step` sets on a Megatron model is lost in a new process

Ids: 9c8-connectors-1. Found by the independent test of the clients and connectors.

**How it showed.** `on_step` set `moe_router_bias_update_rate` to 0. After a resume the biases moved again.

**Cause.** `MasterWeights` excluded the derived modules from the state, with their attributes.

**Fix.** What an update changes on a derived module, on its `config`, or in a weight's `requires_grad` is saved like other attributes. Megatron's layers go by their numbers in the whole model. No digest covers these values, so stored runs replay to their logged digests.

**Tests.** `test_what_changes_in_a_derived_module_reaches_a_new_host` in `test_layout.py`.

**Cost.** Each update looks at those modules' attributes, and refuses a value that cannot be saved. What the step function sets on them is still not followed.
