# Megatron's uneven evaluation hangs

Ids: 9c8-recipes-7. Found by the independent test of the clients and connectors.

**How it showed.** With the distributed optimizer, five batches over two ranks stopped the run.

**Cause.** Each `forward_backward` gathered the weights from all data-parallel ranks.

**Fix.** `MegatronRun.evaluate` gathers them once for each share, also for an empty one.

**Test.** `test_a_share_of_any_length_gathers_the_weights_once`.

**Cost, and what stays.** None is known.
