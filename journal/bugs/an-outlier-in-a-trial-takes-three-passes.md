# An outlier in a trial takes three passes

Ids: checks-a1, of which this part is open.

**How it showed.** In seed 70037347 at 17f4196f, one of two groups returned to passes of 18 s. In the step of its [trial](a-return-is-a-pass-late.md), the other group's gradient was a real outlier, and that step was over 30 s late.

**Cause.** Only a group whose own gradient is ordinary can vouch for an outlier, and a group on trial has none. So the step is retried with both batches, and the outlier is checked in a third pass.

**An attempt that failed.** We ended the trial in place of the retry. The group computed its own batch, and its result from the trial then counted as the check, which saved a pass.
In staged runs both machines were wrong alike during the trial and sound afterwards. The group's ordinary second pass then vouched for its wrong first one, and a wrong gradient committed. With the retry, those runs pass. So we took the change back.
A check must follow the pass that shows its machine to be sound, and that makes three. Safety was chosen.

**Tests.** `an_outlier_of_the_only_older_group_costs_a_trial_under_30_s` is expected to fail. `a_trial_does_not_vouch_for_an_outlier` guards against the attempt.
