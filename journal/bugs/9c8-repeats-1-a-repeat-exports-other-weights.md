# A repeat of `on_step` exports other weights

Id: 9c8-repeats-1. The independent test of the changes to `on_step` showed it. No release had it.

**How it showed.** The main worker was killed in an `on_step` that swaps the weights with their average, or merges into frozen ones. The next one saved the wrong weights, with status 0.

**Cause.** A repeat left out every write to an average or a frozen weight, and each test of `run.is_main` undid the swap.

**Fix.** A tensor that the script has backed up, or moved into a trained weight, may be written. Nothing is undone while a trained weight holds an average. That also mends a swap before the first question, which was always undone.

**Test.** `test_a_repeat_can_swap_the_weights_with_their_average` in `test_hooks_that_borrow.py`.

**Cost.** In a repeat, one digest of each swapped weight for each question. An average that is cloned and then updated moves twice until the next question.
