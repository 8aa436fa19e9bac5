# Two slips are remembered as noise

Ids: reader-e3.

**How it showed.** In the simulator, two groups had noisy kernels, and one rank of each was four times too small for 6 s. The run went on, and remembered a noise of 75%.
One rank then stayed four times too small, and its gradient committed. That happened in 5 of 6 seeds with four ranks in a group, and in 1 of 6 with two. In the sixth seed with four ranks, a wrong gradient committed even earlier.
It is the same without [the fix for one slip](noise-explains-an-error-of-eight-times.md).

**Cause.** Noise was how far the worst ranks of two groups differed from themselves. Only the whole gradient's was limited to 25%, and above that level the bound on each rank was lifted for all ranks.

**Fix.** A healthy rank can vary that much only if its gradient is mostly rounding, and then it is *faint*: its norm is under a tenth of the root mean square of all ranks' norms, in both results.
If any other rank differs from itself by over 25%, that difference is left out of the noise. And a noise of over 25% lifts the factor of two only for faint ranks. Nothing changes while the noise is under 25%.

**Tests.** `slips_of_two_groups_halt_nothing_and_excuse_nothing`, which was the expected failure. It now also has a factor of two, and asserts the level. `a_faint_rank_may_vary_widely_but_excuses_no_other` has a healthy run with such ranks, and then a faulty rank beside them.

**Cost.** Without a spare, large slips of two groups in one step halt the run more often, because the log keeps results that no noise explains. With two groups of two ranks and a factor of four, that was so in 9 of 10 runs, and before in 6 to 8.
Kernels that change a rank with a real share of the gradient by over 25% in every pass may halt the run or cost a host, unless other ranks are noisy enough to explain that. A larger `tolerance`, or `sample_share = 0`, lifts the bound as it does for the whole gradient.

**Attack.** By its author, in the simulator, with two groups of two to eight ranks and three groups of four. Two ranks slipped by a factor of 2, 1/2 or 1/4, and one later stayed four times too small.
Of 120 runs, 83 committed a wrong gradient before the fix, and none after it. None of 240 healthy runs halted or lost a host, before or after. They had two to four groups, with no, one or all but one rank faint and varying by up to a factor of three. The fix has not run on a GPU.

A second reader found the moved test as strict as before, and ran 270 healthy runs with and without the fix, in groups of one to eight ranks, with small ranks of several sizes. None lost a host.
Nothing changed for ranks with a zero gradient, or whose norms vary within a factor of two, or for one rank in a group that varies more. But if half of a group's ranks or more
vary by a factor of four or more in every pass, and are not always faint, 41 of 45 runs stopped committing, and 1 without the fix. That is the cost above.
In 162 runs with faulty ranks, wrong gradients committed only with an error of a factor of two, which is below ten times the noise.

Two limits remain, which BAD-DATA.md states. An error that leaves a rank faint goes unseen once faint ranks of two groups have varied, since a healthy run gives the same reports. And an error below ten times the noise goes unseen.
A wrong sign is often such an error, because it shows only in the sum of the elements, so it committed in many of these runs with and without the fix.

**Later.** [Noise is now declared](../declared-noise.md), and none is remembered.
