# With `divide_by`, ranks that add up their gradients train on a multiple

Ids: 9c8-step-6. Found by the independent test of the PyTorch loop.

**How it showed.** FSDP2 on two ranks with `set_gradient_divide_factor(1)` got twice the promised gradient, beside the right loss.

**Cause.** `run.step` takes the mean of the ranks' divisors, which is right only if their gradients are averaged too. Nothing said or checked that.

**Fix.** The check `summed-gradients` reads FSDP2's factor. Without FSDP2 it compares, in one warm-up pass, what autograd has computed on all ranks with their final gradients. Megatron and torchtitan allow for their sums themselves.

**Rejected.** Scaling the divisor by the factor. Such a script may as well pass the group's total on every rank, or divide its loss by the number of ranks. Both train rightly, and would have changed in silence.
Equal counts on all ranks do not tell these forms apart.

**Attack.** The first version watched the all-reduce, and missed one of over 16 elements or in a hook, and a factor that was too large (9c8-loop-6). Its test's model had been too small to show that.

**Tests.** `test_divisor.py`.

**Cost.** Those two sound forms must now call `skip_checks("summed-gradients")`.
