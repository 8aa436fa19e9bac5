# The bias of a Megatron router in eval mode moves

Ids: 9c8-connectors-4. Found by the independent test of the clients and connectors.

**How it showed.** Routers that were frozen by `eval()` changed their biases in each step. Plain Megatron leaves them alone.

**Cause.** The connector moves the biases itself, and lacked Megatron's condition.

**Fix.** Such a router hands in no loads. So the mode in the pass decides, also on a host that only applies the step.

**Tests.** `test_a_router_in_eval_mode_keeps_its_bias` in `test_megatron.py`.

**Cost.** None.
