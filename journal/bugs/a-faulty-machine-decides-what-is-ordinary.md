# A faulty machine decides which gradients are ordinary

Ids: CONTROL-4, known-9.

**How it showed.** A machine that computed 0.0001 times its gradient from step 1 was never an outlier. With two groups, the healthy host and each of its spares were evicted instead.
And after one real outlier, gradients a thousand times too large committed unchecked.

**Cause.** The range of usual norms took in whatever committed, at full size. The first step had no lower limit, and took the smaller of two norms for the usual one.

**Fix.** Without a range, the median gives both limits, but only if most norms are near it. Otherwise every batch is checked, and a difference is
[a dispute](a-contradicted-gradient-commits.md). A group that trains alone does not set the range, and its outliers only void it. An outlier among ordinary gradients widens the range by 5%, and a step of nothing but outliers moves it
by a factor of two. It narrows as fast when the norms come back.

The outside audit's `miscompute-zero` then failed once: the gradient of a single rank that vanishes hardly changes its group's norm. So a batch is also checked if one rank's
share of its norm is a hundred times below the step's mean for that rank.

**Tests.** `a_machine_that_is_wrong_from_the_first_step_is_caught_and_no_other`, `one_rank_whose_gradient_has_vanished_is_caught_at_once`, `a_gross_error_soon_after_a_real_outlier_is_caught` and `outliers_widen_the_range_only_as_far_as_they_last`.

**Cost.** Every real outlier now costs a pass, and not only the first. A lasting change of all norms by a factor of 1,000 is checked in seven steps, and not in one. A majority of machines that are wrong alike from step 1 still outvotes the rest.

**Attack.** Real runs with heavy-tailed norms, and with gradients that are zero at first and in a fifth of the batches, lost nothing. Nor did a noisy FSDP2 run in which half of the batches give one rank no gradient. With noise as well, [real outliers were skipped](noise-costs-hosts-and-batches.md), which is fixed.
The audit's eleven `bad-batch` and `miscompute` cases passed three times each.
