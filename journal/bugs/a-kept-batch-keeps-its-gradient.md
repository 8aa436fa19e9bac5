# A batch that the source keeps also keeps its gradient

Ids: batch-f5. *The body has since been given [a private batch](../a-private-batch.md), so a gradient on an input never outlasts its pass.*

**How it showed.** A second reader of [promise-e7](a-body-writes-into-the-dataset.md) trained for one epoch on a list of ready-made batches, with a body that moves its input along `x.grad`, as adversarial training does. It ended with other weights than plain PyTorch, and no error.

**Cause.** Each warm-up pass added to the `.grad` of the first batch's tensor. So does any pass that is repeated.

**Fix.** If a tensor that the source keeps had no gradient when a pass began, the one that it has afterwards is dropped before the next pass. A refusal would also hit the many bodies that call `requires_grad_()` and never read `.grad`.

**Tests.** Both cases of `test_a_pass_does_not_get_the_gradient_that_another_left_on_its_batch` fail without the fix.

**Cost.** Code after the loop finds a gradient only on the last batch.

**Attack.** Its author tried a tensor that the body casts and puts back into the kept dict. A second reader looked only for correct loops that the fix harms, and found none.
They ran a body that calls `requires_grad_()` on a kept batch into a third epoch, and got the weights of plain PyTorch. By reading, a gradient is dropped only when the next pass begins, which is after the update.

**What is open.** Plain PyTorch adds up those gradients over the epochs unless the script clears them. That sum is state which a new host lacks, and nothing shows whether a body reads it. The forerunner of `test_the_gradient_of_a_kept_batch_does_not_add_up` was expected to fail.
