# Late clipping of one gradient through `.data` commits steps

Ids: promise-e4, which is open.

**How it showed.** It is what the fix of [promise-e2](late-clipping-commits-a-step.md) leaves. A loop that begins to clamp `grad.data` of one parameter trains on until that parameter's turn comes, which takes up to as many steps as the model has parameter tensors.
A process whose loop has shown more than eight new kinds of edit also lets steps pass between two tests.

**Cause.** Autograd does not count writes through `.data` or numpy, so they show only in the values. Each step compares a part of one gradient before and after the loop's code.

**Fix.** There is none. To compare all gradients would add kernels for each parameter to every backward pass of every script. Without the pauses, a loop whose passes all look different would run three or more passes for each step.

**Tests.** `test_late_clipping_of_one_gradient_through_data_commits_nothing` is expected to fail.
