# An accumulated loss is refused

Ids: logged-d1, newhosts-e2 and 9c8-K75.

**How it showed.** A `for` loop split its batch, called `loss.backward()` on each piece and then `run.step(loss)`, as the documents suggest. It was refused, because "the loop has changed the variable `loss`".

**Cause.** An inner loop may have no item, so what it assigns counted as left over from an earlier pass. And whatever `run.step` gets counted as read by training.

**Fix.** The loss that `run.step` gets may be what an inner loop has assigned, since it is only reported. That does not hold for `divide_by`, or if the argument calls other code.

**Tests.** `test_the_loss_of_the_last_accumulated_piece_may_be_reported` fails without the fix. `test_a_divisor_that_an_empty_inner_loop_leaves_as_it_was_is_refused` is its control.

**Cost.** If that inner loop really has no item in some pass, the step reports an earlier pass's loss, which a new host would lack.

**Attack.** Its author's first form also excused what a function in that argument reads, and such a function may compute the gradient.

A second reader ran 26 loops. The three in which a stale value reached the gradient or the divisor were refused. But so were 12 of the 23 correct ones (newhosts-e2).
Eight of those are mended: nested loops, a `while` loop, a loop in one branch of an `if`, and a loss that is converted by `cpu`, `to`, `sum` or `clone` or multiplied by a `len`.
What a loop has assigned now follows the branches as any assignment does. The test is `test_that_loss_may_be_reported_however_the_batch_is_split`, and `test_a_loss_that_only_some_passes_assign_is_refused` is its control.

The other four renamed, rescaled or printed the loss between the inner loop and `run.step`, or passed it in `stats`. A third reader mended those. A statement may now read what an inner loop has assigned if its result
reaches only logs and the figures of `run.step`. One that computes the variable from its own value leaves it as stale as it was. `stats` count as such figures unless training reads `Commit.stats`.
The same test has the four loops. The controls are `test_what_an_empty_inner_loop_leaves_must_not_reach_training_by_a_detour` and `test_stats_that_an_empty_inner_loop_leaves_are_refused_if_the_update_reads_them`.
A fourth reader ran 24 loops in which the stale value reached training by another way, such as an alias of the batch or of a gradient, `out=`, a container, a lambda, a hook, a seed or a branch. All were refused.

The rule now also holds for an `assert`, a `raise` and an `if` whose branches do nothing to training. The loop `after_testing_it` fails without that, and `asked_for_a_weight` and `asked_for_a_pass` are its controls.

**A loss that reaches training**, as through an `if` that drops the gradient, was still refused (9c8-K75). The source cannot show that the inner loop always has an item, but each pass can.
If nothing else in the pass assigns the variable, and it holds a tensor or a float, then it must hold another object at `run.step` than when the pass began. Otherwise the run halts before that step commits.
The test is `test_the_loss_of_an_inner_loop_may_decide_about_the_gradient`. An integer may be the same object by chance, so it is still refused, and so is a variable that the pass assigns again.
