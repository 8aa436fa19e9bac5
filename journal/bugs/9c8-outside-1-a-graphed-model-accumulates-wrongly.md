# A graphed model accumulates wrong gradients

Ids: 9c8-outside-1. Found by the independent test of outside assumptions.

**How it showed.** With `make_graphed_callables` and two micro-batches, a step trained on twice the second gradient. All groups agreed, and the job exited 0.

**Cause.** Every pass begins with `grad` set to `None`, also if the script has allocated it. Autograd then takes the graph's own buffer as `grad`, and the next replay overwrites that.

**Fix.** `gradients/own_memory.py` copies the first tensor that autograd gets for a parameter. It stops once a pass has shown that nobody else keeps that memory, unless the script had allocated `grad` or calls `zero_grad(set_to_none=False)`.

**Rejected.** Counting the memory's users in the hook cannot tell a graph's buffer from the base of a transposed gradient, which every linear layer has. Copying always would cost every script a pass over the gradient.

**Attack.** The first version missed a script whose eager first steps allocate `grad`, and whose graph comes later (9c8-loop-2).

**Tests.** `AccumulatesThroughAGraph` and `AccumulatesThroughALaterGraph` in `test_plain_pytorch.py`.

**Cost.** One copy of the gradient in the warm-up, and in every step for a graphed model or a script that keeps `grad`.
