# Verification misses an error that keeps the gradient's norm

Ids: 9c8-K16. Found by the measurements of [gradient noise](../declared-noise.md).

**How it showed.** A sample or a trial passed although a GPU had computed a gradient with the wrong sign, or that of another batch with the same norm.

**Cause.** Results are compared by their norm and by the sum of their elements. A GPU summed only every eighth tensor. A CPU summed all, but
the gradients behind a softmax or a layer norm add up to about zero, whatever their sign.

**Fix.** Both sum all elements, each with a fixed pseudo-random sign, so two sums are about as far apart as the two gradients. A GPU does that
in the kernel that hashes the gradient. The signs follow a parameter's place, and not the list of those that the pass has reached.

**Rejected.** A plain sum of all tensors takes a launch for each, and showed one rank's wrong sign as 5%, which is within the noise.

**Tests.** `test_the_sums_of_two_gradients_are_about_as_far_apart_as_they_are`, on both devices, and `the_sum_is_about_as_large_as_the_norm_whatever_the_pattern`.

**Cost.** The signed sum shows noise at its true size too, so with noisy kernels it may differ by four times the tolerance, where the plain one had three.
One sum is one random projection: it misses about one in twelve wrong signs of a whole gradient, and the next check sees another.
The log compares no sums, so stopped runs are not affected.
