# A repeat undoes a swap with an optimizer's average

Ids: 9c8-recipes-16. Found by the independent test of the clients and connectors.

**How it showed.** After a kill in `on_step`, the EMA's file had the raw weights.

**Cause.** A repeat took only `state` and frozen weights for averages, so it undid this swap at `run.is_main`.

**Fix.** The optimizers' tensors count too.

**Test.** `test_a_repeat_can_swap_the_weights_with_an_optimizers_average`.

**Cost, and what stays.** None is known.
