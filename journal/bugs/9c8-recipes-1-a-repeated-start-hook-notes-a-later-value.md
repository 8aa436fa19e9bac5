# A repeated start hook notes a later value as the initial one

Ids: 9c8-recipes-1. Found by the independent test of the clients and connectors.

**How it showed.** A callback noted a penalty in `on_train_start` and annealed from it. After a kill of the main process, the last epoch had 0.125 in place of 0.25.

**Cause.** Only the second call's changes to the model were undone.

**Fix.** A callback's numbers, and its lists and dicts of numbers, stay too. A new integer 0 is kept, because it may be the rank.

**Test.** `test_a_callback_keeps_the_initial_value_and_learns_its_rank`.

**Cost, and what stays.** An unsaved count that the hook sets to 0 still begins anew. A noted tensor is still replaced.
