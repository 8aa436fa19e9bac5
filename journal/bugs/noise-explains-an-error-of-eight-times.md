# Noise explains an error of eight times

Ids: sums-d1, stops-e2.

**How it showed.** In the simulator, two groups had kernels with a noise of up to 5%, and both erred grossly for a while. One machine then went on with gradients that were too large by a fixed factor, but no outliers.
Of 40 seeds, the step committed in 25 with a factor of 4, in 6 with a factor of 8, and in none with 16 or 64.

**Cause.** A difference counts as noise up to ten times the measured noise, and is taken as a share of the larger gradient. That share is at most 1 for any error in size, so a noise of 9% between two passes explains a factor of 8.
The rule is older than [noise2-d1](varying-gross-errors-pass-for-noise.md): after one gross error of the other machine, a factor of 4 commits in 6 of 40 seeds, with and without that fix.
But the gross results used to keep this dispute open, whether the later ones were right or wrong. Without the fix, none of the 40 seeds commits the error within 50 s.

**Fix.** In a dispute, noise explains two results only if their norms are within a factor of two. Groups that differ from themselves by over 25% are taken for hidden state, so true noise meets that.
The bound does not hold where those 25% do not, with `sample_share = 0` or a large `tolerance`.

**Tests.** `noise_of_a_tenth_does_not_explain_a_gradient_that_is_several_times_too_large`, which was the expected failure, and now has factors of 4 and 8.

**Cost.** Such a dispute goes to a spare, or halts the run.

**Attack.** The reader who found the bug proposed this rule. Another ran the same faults with groups of several ranks, of which one erred, and broke it (stops-e2).
The error is that of the worst rank, but the bound was on the norm of the whole gradient. With two ranks, one that was four times too small committed in 16 of 20 seeds, and one that was eight times too small in 2.
With eight ranks, one that was four times too large committed in none.

The bound now holds for each rank too, unless ranks have differed from themselves by over 25%. It also holds where a majority has outvoted a result, which was only read.
The test is `noise_of_a_tenth_does_not_explain_a_rank_that_is_several_times_too_small`. A smaller error, below ten times the noise, still goes unseen, as BAD-DATA.md says.
