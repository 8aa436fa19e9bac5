# Gross errors that vary pass for noise

Ids: seeds-c1, which is open in part.

**How it showed.** In seed 8002499, both of two groups made gradients ten million times too large, by a factor that changed from pass to pass. The step committed, although one of its batches had given an ordinary gradient in an earlier try.

**Cause.** Since [noise may explain an outlier's results](noise-costs-hosts-and-batches.md), two machines that each differ from themselves vouch for each other. The log kept only the disputed batch's results, and not the ordinary one.
That would not have been enough: an error is a share of the larger gradient, so a noise of a tenth explains any difference in size.

**Fix.** A dispute also logs a batch that has given both an outlier and an ordinary gradient, more than a factor of two apart. Noise never explains that outlier.
The step is retried, and its batches are skipped if the errors last.

**Tests.** `noise_does_not_explain_outliers_of_a_batch_that_has_had_an_ordinary_gradient`, in which the wrong gradient committed before. The seed passes. Both errors only grow, so the rule against drift, which was written at the same time, may catch them too.

**Cost.** None is known. The log's format is the same.

**Attack.** Only by its author. Logging such a batch in a try without a dispute moved a spare in before the skip, so a faulty machine left unnamed, which an existing test showed. So an ordinary result in such a try is still forgotten.

**Still open.** If every group errs like this in every pass, now more and now less, the step commits. The leader gets the same reports from noisy kernels whose weights make every gradient an outlier, as in `noise_gets_no_real_outlier_skipped`,
so no rule over the reports can pass both. Refusing both would halt a correct noisy script at a real spike. `max_grad_norm` keeps such a step from committing.
The expected failure is `gross_errors_that_every_group_makes_and_that_vary_do_not_commit`.
