# A gradient from a functional collective crashes every host

Ids: gradients-11.

**How it showed.** With `p.grad = functional_collectives.all_reduce(...)`, every host died of a segmentation fault in the first step,
and was restarted without end.

**Cause.** That result is a wrapper without memory of its own. The exchange copies gradients with dispatch turned off, and so read from
a null pointer.

**Fix.** The end of the backward pass waits for such a result and takes the tensor inside, also within a DTensor. Any other subclass
that overrides dispatch is refused in the warm-up.

**Tests.** `test_a_gradient_may_be_the_result_of_a_functional_collective`.

**Cost.** Such a gradient does not leave during the backward pass.
