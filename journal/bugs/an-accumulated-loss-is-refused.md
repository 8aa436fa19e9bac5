# An accumulated loss is refused

Ids: logged-d1, newhosts-e2.

**How it showed.** A `for` loop split its batch, called `loss.backward()` on each piece and then `run.step(loss)`, as the documents suggest. It was refused, because "the loop has changed the variable `loss`".

**Cause.** An inner loop may have no item, so what it assigns counted as left over from an earlier pass. And whatever `run.step` gets counted as read by training.

**Fix.** The loss that `run.step` gets may be what an inner loop has assigned, since it is only reported. That does not hold for `divide_by` or `stats`, or if the argument calls other code.

**Tests.** `test_the_loss_of_the_last_accumulated_piece_may_be_reported` fails without the fix. `test_a_divisor_that_an_empty_inner_loop_leaves_as_it_was_is_refused` is its control.

**Cost.** If that inner loop really has no item in some pass, the step reports an earlier pass's loss, which a new host would lack.

**Attack.** Its author's first form also excused what a function in that argument reads, and such a function may compute the gradient.

A second reader ran 26 loops. The three in which a stale value reached the gradient or the divisor were refused. But so were 12 of the 23 correct ones (newhosts-e2).
Eight of those are mended: nested loops, a `while` loop, a loop in one branch of an `if`, and a loss that is converted by `cpu`, `to`, `sum` or `clone` or multiplied by a `len`.
What a loop has assigned now follows the branches as any assignment does. The test is `test_that_loss_may_be_reported_however_the_batch_is_split`, and `test_a_loss_that_only_some_passes_assign_is_refused` is its control.

Four are still refused: those that rename, rescale or print the loss between the inner loop and `run.step`, or pass it in `stats`. The source does not show that the inner loop has an item, and the name `loss` also reaches `backward`.
The refusal names the variable, and `loss = None` before the inner loop avoids it.
