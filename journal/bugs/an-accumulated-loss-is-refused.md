# An accumulated loss is refused

Ids: logged-d1.

**How it showed.** A `for` loop split its batch, called `loss.backward()` on each piece and then `run.step(loss)`, as the documents suggest. It was refused, because "the loop has changed the variable `loss`".

**Cause.** An inner loop may have no item, so what it assigns counted as left over from an earlier pass. And whatever `run.step` gets counted as read by training.

**Fix.** The loss that `run.step` gets may be what an inner loop has assigned, since it is only reported. That does not hold for `divide_by` or `stats`, or if the argument calls other code.

**Tests.** `test_the_loss_of_the_last_accumulated_piece_may_be_reported` fails without the fix. `test_a_divisor_that_an_empty_inner_loop_leaves_as_it_was_is_refused` is its control.

**Cost.** If that inner loop really has no item in some pass, the step reports an earlier pass's loss, which a new host would lack.

**Attack.** Only by its author. The first form also excused what a function in that argument reads, and such a function may compute the gradient.
