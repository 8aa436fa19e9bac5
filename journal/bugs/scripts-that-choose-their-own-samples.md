# Scripts that choose their own samples lose or repeat some in a run from the store

Ids: samples-d6, samples-d7. What is left of the second is open, as samples-e1.

**How it showed.** A batch function computed its sample from the `BatchId`'s fields. After a run in which one group had been absent, a run from the store with another number of groups passed over that group's unused samples, with a warning (samples-d6).
A loop's body chose its sample by `run.current_step`, and a run from the store had the earlier run's samples again (samples-d7).

**Cause.** Only `indices` can [deal out the unused samples](a-run-from-the-store-passes-over-samples.md). And the step counts from 1 again, which only a batch function was probed for.

**Fix.** A function that may pass over samples is refused under `new-samples`. Two kinds that the documents offer go on instead: one that draws at random has no unused samples, and one whose steps share a batch is now dealt anew in whole batches.

The step still counts from 1, because `steps=` does, and the recipe `rates[run.current_step - 1]` would run off its table. To refuse every script that reads the step would refuse the recipes for schedules.
So before step 1 of a run from the store, a script whose training may read the step runs warm-up passes for steps 1 and 2 with two batches (`training/step_probes.py`). It is refused under `step-samples` if its modules' inputs
follow the step, and either the batch changes nothing, or the step makes the same change whatever the batch and the noise are. A schedule does neither. The check has a name of its own, since skipping `new-samples` makes all data begin anew.

**Tests.** In `test_from_store.py`: `test_a_function_that_deals_by_hand_loses_no_sample_in_another_shape` and `test_a_body_that_samples_by_the_step_is_refused`, which replace the expected failures, and the tests after each.
The first also replaces the test that demanded the warning. In `test_a_function_repeats_nothing_in_another_shape`, the two functions with a file for each shard or group now expect the refusal, where they were allowed a gap.

**Cost.** A function that deals by hand can no longer change its shape unless no sample is left over. It must use `indices`, or begin anew. The same holds for steps that share a batch, after a resize that left a gap.
Such a run that began before this fix is refused, or has other batches, if it goes back to its step 0. A script that reads the step runs three to seven more passes before step 1 of a run from the store.
A body that adds the earlier run's steps, or whose inputs get a fixed ramp added, must skip `step-samples`.

**Attack.** Only by its author. The pass for step 2 would have left a variable such as `if run.current_step >= 2: weight = 0.5` set for step 1. A last pass now finds that, and the run is refused.
A choice inside the model's `forward` was missed under Hugging Face while only the outermost calls were compared. Steps that share a batch had seeds of the earlier run, and lost samples in a third run of the second's shape. Each has a test.
With real processes, two groups with mixup by the step ran from the store, under FSDP2 and compiled, and a process was killed in the pass for step 2. The weights equalled those of a run without the check. No GPU has run it.

**What is open (samples-e1).** No finite number of passes shows a choice that begins at a later step. And beside a real batch, a sample that is chosen by the step and then augmented at random looks like noise whose size follows a schedule.
`test_a_body_that_begins_to_sample_by_the_step_later_repeats_nothing` is expected to fail. A step that counts on from the origin would end this, together with a `steps=` that does. That changes what every script from the store means.
