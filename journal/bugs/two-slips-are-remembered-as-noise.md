# Two slips are remembered as noise

Ids: reader-e3, which is open.

**How it showed.** In the simulator, two groups had noisy kernels, and one rank of each was four times too small for 6 s. The run went on, and remembered a noise of 75%.
One rank then stayed four times too small, and its gradient committed. That happened in 5 of 6 seeds with four ranks in a group, and in 1 of 6 with two. In the sixth seed with four ranks, a wrong gradient committed even earlier.
It is the same without [the fix for one slip](noise-explains-an-error-of-eight-times.md).

**Cause.** Noise is how far the worst ranks of two groups differ from themselves. Only the whole gradient's is limited to 25%, and above that level the bound on each rank is lifted.

**Fix.** None has been tried. A healthy rank with a tiny gradient can give the same reports, so a bound on each rank's noise would halt correct runs. Weighing a rank's noise by its share of the gradient might tell them apart.

**Tests.** `slips_of_two_groups_are_not_remembered_as_noise` is expected to fail.
