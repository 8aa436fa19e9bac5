# Noise explains an error of eight times

Ids: sums-d1. This bug is open.

**How it showed.** In the simulator, two groups had kernels with a noise of up to 5%, and both erred grossly for a while. One machine then went on with gradients that were too large by a fixed factor, but no outliers.
Of 40 seeds, the step committed in 25 with a factor of 4, in 6 with a factor of 8, and in none with 16 or 64.

**Cause.** A difference counts as noise up to ten times the measured noise, and is taken as a share of the larger gradient. That share is at most 1 for any error in size, so a noise of 9% between two passes explains a factor of 8.
The rule is older than [noise2-d1](varying-gross-errors-pass-for-noise.md): after one gross error of the other machine, a factor of 4 commits in 6 of 40 seeds, with and without that fix.
But the gross results used to keep this dispute open, whether the later ones were right or wrong. Without the fix, none of the 40 seeds commits the error within 50 s.

**Fix.** None yet. One to try: in `dispute::rule`, let `is_noise` also demand that the two norms are within a factor of two. Groups that differ from themselves by over 25% are already taken for hidden state, so true noise should meet that.
It must keep `noise_gets_no_real_outlier_skipped` passing. A smaller step is to demand that only of `has_recovered`.

**Tests.** `noise_of_a_tenth_does_not_explain_a_gradient_that_is_eight_times_too_large` is expected to fail. It passes with `has_recovered` taken out.
