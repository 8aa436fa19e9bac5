# Five ways to clip a group's own gradient pass

Ids: 9c8-K20. Found by the audit of the known issues, and shown by the independent test of the record.

**How it showed.** `clip_grad_norm_` between two backward passes applied 2.0, where clipping the average gives 2.449. Clipping also passed on a sparse gradient, inside `scaling_gradients()`, in a buffer of `MasterWeights`, and after `torch.func.grad`.

**Cause.** The second pass replaced the mark of the first, sparse gradients had none, and the last three lie where no mark can be.

**Fix.** A gradient that the script holds is compared before autograd or FSDP2 adds to it, and may only have been dropped or zeroed. A sparse one is marked by its dense values. Checksums show an edit that keeps the norm.
For the other three, `checks/linearity.py` enlarges the gradient by 2²⁰ on its way into such code, in a warm-up pass. Clipping then leaves next to nothing, even if its limit is never reached in training.

**Tests.** `python/tests/test_gradient_clipping.py`, which also has the right scripts beside each: an added term, clipping of each sample, an assertion on the gradient, `coalesce` and `zero_grad`.

**Cost.** Two or three more warm-up passes for each of those three forms that a script has, so also under Megatron. Scaling between two passes must now be declared. To clip each micro-batch on purpose takes `skip_checks("gradient-edits")`.

**What stays.** In those three places, code that the warm-up does not reach is not tested, nor is a `MasterWeights` that names no module. An overflow in float16 makes the test void. With noisy kernels, only the loss of a quarter of the sampled gradient counts.
