# A trial leaves a step unsampled in a run that samples every step

Ids: checks-e2.

**How it showed.** With `sample_share = 1` and steps of 12 s, an older host began to get wrong signs in the step of another group's [trial](a-return-is-a-pass-late.md). Its gradient committed.

**Cause.** A step with a trial puts its sample off, and the trial compares only one older group.

**Fix.** Such a run has no trials to save time, since each of its steps takes a second pass anyway. A step with the trial of [a fatal batch](a-fatal-batch-among-two-groups.md) is sampled too.

**Tests.** `a_run_that_samples_every_step_also_samples_that_of_a_return`, which failed before. No test has the trial of a fatal batch in such a run.

**Cost.** In such a run, the trial of a fatal batch may add two passes to its step.

**Attack.** By its author, by reading: with a smaller share, a sample that is due comes in the next step without a trial.
A second reader only read the rule, and ran its test, and found no way to a wrong commit. The trial of a fatal batch in such a run is still untested, because the simulator has no such batches.
