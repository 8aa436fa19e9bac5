# A repeated start hook notes a later value as the initial one

Ids: 9c8-recipes-1. Found by the independent test of the clients and connectors.

**How it showed.** A callback noted a penalty in `on_train_start` and annealed from it. After a kill of the main process, the last epoch had 0.125 in place of 0.25.

**Cause.** Only the second call's changes to the model were undone.

**Fix.** A callback's numbers, and its lists and dicts of numbers, stay too. A new integer 0 is kept, because it may be the rank, unless the number has moved since the first call, as a count does. A tensor stays unless the callback's start hook asks for the rank.

**Test.** `test_a_callback_keeps_the_initial_value_and_learns_its_rank`, and `test_a_callback_keeps_its_count_and_the_tensor_that_it_has_noted`.

**Cost, and what stays.** A callback that asks for the rank still has its tensors replaced.
