# Scripts that choose their own samples lose or repeat some in a run from the store

Ids: samples-d6, samples-d7. Both are open.

**How it showed.** A batch function computed its sample from the `BatchId`'s fields. After a run in which one group had been absent, a run from the store with another number of groups passed over that group's unused samples, with a warning (samples-d6).
A loop's body chose its sample by `run.current_step`, and a run from the store had the earlier run's samples again (samples-d7).

**Cause.** Only `indices` can [deal out the unused samples](a-run-from-the-store-passes-over-samples.md). And the step counts from 1 again, which only a batch function is probed for.

**Fix.** None was tried. For the first, one to try is a refusal under the check `new-samples` in place of the warning. The second needs a way to tell a choice of samples from a schedule that follows the step.

**Tests.** `test_a_function_that_deals_by_hand_loses_no_sample_in_another_shape` and `test_a_body_that_samples_by_the_step_repeats_nothing_from_the_store` are expected to fail.
