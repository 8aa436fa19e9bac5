# A noisy script loses healthy hosts and sound batches

Ids: noise-a1, noise-a2.

**How it showed.** A script drew unseeded noise, with the `hidden-state` check skipped. With three groups and a check in every step, three healthy hosts were convicted in 60 steps.
With two groups, a real outlier stalled the run for up to a minute, twice in a row, and was then skipped. Outliers no longer widen the range, so each later one did the same.

**Cause.** The noise was measured and used only where no majority decided and the gradient was ordinary. Two of three noisy results often agree by chance, and two noisy results of an outlier hardly ever do.

**Fix.** Both cases now get the retry that measures the noise, if the norms are within a factor of two. A majority whose results are a thousand times closer to each other than to the third still convicts at once,
unless the known noise explains the difference.

**Tests.** `noise_convicts_nobody_although_two_results_agree_by_chance` and `noise_gets_no_real_outlier_skipped`. Both failed before. The real runs now lose nothing, and the second takes 8 s where it took 199 s.

**Cost.** With noisy kernels, a subtle fault may take one more retry to convict. If every group makes a gross error of about the same size that changes from pass to pass, [it commits](varying-gross-errors-pass-for-noise.md), as one that all make alike did before.
