# Gross errors that vary pass for noise

Ids: noise-d2, noise-d3, noise2-d1, and seeds-c1.

**How it showed.** In seed 8002499, both of two groups made gradients ten million times too large, by a factor that changed from pass to pass. The step committed, although one of its batches had given an ordinary gradient in an earlier try.

**Cause.** Since [noise may explain an outlier's results](noise-costs-hosts-and-batches.md), two machines that each differ from themselves vouch for each other. The log kept only the disputed batch's results, and not the ordinary one.
That would not have been enough: an error is a share of the larger gradient, so a noise of a tenth explains any difference in size.

**Fix.** A dispute also logs a batch that has given both an outlier and an ordinary gradient, more than a factor of two apart. Noise never explains that outlier.
The step is retried, and its batches are skipped if the errors last.

**Tests.** `noise_does_not_explain_outliers_of_a_batch_that_has_had_an_ordinary_gradient`, in which the wrong gradient committed before. The seed passes. Both errors only grow, so the rule against drift, which was written at the same time, may catch them too.

**Cost.** None is known. The log's format is the same.

**Attack.** A second reader found two gaps. An ordinary result in a try without a dispute was forgotten, so two machines that were wrong alike in the next try committed (noise-d2).
It is now logged, and no outlier of that batch commits afterwards, even if others confirm it. It is logged without the outlier, or a spare would move in before the skip and a faulty machine leave unnamed.
The test is `outliers_that_agree_do_not_commit_if_their_batch_has_had_an_ordinary_gradient`. A real spike in which a faulty machine once gives an ordinary norm now costs the step's batches.
And the spread of the gross errors could be remembered as the kernels' noise, once the machines had recovered (noise-d3). Refuted outliers no longer count. The first test above showed that.

A third reader ran that test with hosts that may be noisy, where it holds too, and then with real noise. There the step could not commit after the machines had recovered (noise2-d1): their gross results stayed in the dispute, no noise explained them,
and so it stayed open until all later results agreed by chance, or the run halted. Such results no longer count once two groups give ordinary gradients that differ only by the measured noise.
The test is `gross_errors_that_have_passed_do_not_hold_up_a_run_with_noisy_kernels`.
A fourth reader ran 240 such cases with two and three groups, with and without a spare. A lasting gross error or wrong sign never committed, and a change of leader or a passing NaN held nothing up.
But a machine that goes on with gradients four or eight times too large [passed for noise](noise-explains-an-error-of-eight-times.md) here, as it could in other disputes. That is mended.

**Exact kernels.** Hosts now [say whether they can have noise](hidden-state-is-taken-for-noise.md). If none can, outliers that vary are retried and then skipped, and a replay does not use them.
`gross_errors_that_vary_on_every_host_do_not_commit` has two and three groups, in training and in a replay. It failed before.

**What stayed open.** If the kernels may be noisy and every group errs like this in every pass, now more and now less, the step commits. The leader gets the same reports from noisy kernels whose weights make every gradient an outlier, as in `noise_gets_no_real_outlier_skipped`,
so no rule over the reports can pass both. Refusing both would halt a correct noisy script at a real spike, or skip batches until it halts.
The noise of earlier steps is no bound, since a spike is where rounding is amplified most. Nor would a pass with a known answer help: a fault may depend on the values, and earlier weights are gone.
No participant is sound, as with the error that all groups make alike. A spare may be, but it may as well share a fault that all others have, and a run need not have one.
To ask one would hold up every real spike for a resync, and that was not built. `max_grad_norm` keeps such a step from committing.
The expected failure was `gross_errors_that_vary_on_every_host_do_not_commit`.

**Later.** [Noise is now declared](../declared-noise.md), which closes seeds-c1, and replaces the rules above.
