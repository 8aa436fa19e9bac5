# Scripts that choose their own samples lose or repeat some in a run from the store

Ids: samples-d6, samples-d7. What is left of the second is open, as samples-e1.

**How it showed.** A batch function computed its sample from the `BatchId`'s fields. After a run in which one group had been absent, a run from the store with another number of groups passed over that group's unused samples, with a warning (samples-d6).
A loop's body chose its sample by `run.current_step`, and a run from the store had the earlier run's samples again (samples-d7).

**Cause.** Only `indices` can [deal out the unused samples](a-run-from-the-store-passes-over-samples.md). And the step counts from 1 again, which only a batch function was probed for.

**Fix.** A function that may pass over samples is refused under `new-samples`. Two kinds that the documents offer go on instead: one that draws at random has no unused samples, and one whose steps share a batch is now dealt anew in whole batches.

The step still counts from 1, because `steps=` does, and the recipe `rates[run.current_step - 1]` would run off its table. To refuse every script that reads the step would refuse the recipes for schedules.
So before step 1 of a run from the store, a script whose training may read the step runs warm-up passes for steps 1 and 2 with two batches (`training/step_probes.py`). It is refused under `step-samples` if its modules' inputs
follow the step, and either the batch changes nothing, or the step makes the same change whatever the batch and the noise are. A schedule does neither. The check has a name of its own, since skipping `new-samples` makes all data begin anew.

**Tests.** In `test_from_store.py`: `test_a_function_that_deals_by_hand_loses_no_sample_in_another_shape`, which replaces the expected failure, and the tests after it.
The first also replaces the test that demanded the warning. In `test_a_function_repeats_nothing_in_another_shape`, the two functions with a file for each shard or group now expect the refusal, where they were allowed a gap.

**Cost.** A function that deals by hand can no longer change its shape unless no sample is left over. It must use `indices`, or begin anew. The same holds for steps that share a batch, after a resize that left a gap.
Such a run that began before this fix is refused, or has other batches, if it goes back to its step 0. A script that reads the step runs three to seven more passes before step 1 of a run from the store.
A body that adds the earlier run's steps, or whose inputs get a fixed ramp added, must skip `step-samples`.

**Attack.** By its author: the pass for step 2 would have left a variable such as `if run.current_step >= 2: weight = 0.5` set for step 1. A last pass now finds that, and the run is refused.
A choice inside the model's `forward` was missed under Hugging Face while only the outermost calls were compared. Steps that share a batch had seeds of the earlier run, and lost samples in a third run of the second's shape. Each has a test.
With real processes, two groups with mixup by the step ran from the store, under FSDP2 and compiled, and a process was killed in the pass for step 2. The weights equalled those of a run without the check. No GPU has run it.

A second reader found correct scripts that the check refused or crashed, and mended them (samples-e8).

- The documents' recipe for a GAN gives steps 1 and 2 one batch, so the batch seemed to change nothing, and a compiled GAN was refused. The second batch is now the first that differs.
- A mask that grows with the step, and the embedding of a scheduled noise level, change alike for every batch. An input with at most two values, or one vector of floats, no longer counts as samples on a rank whose gradient follows the batch.
- A batch that needs a gradient, or reaches only the loss, seemed to change nothing. The gradients are now compared too.
- A run of one step raised in the pass for step 2, if the body reads a table by the step. Such a run is not tested.

Still refused, with the remedy in the message: a body that draws all its data at random and scales it by the step, and noise from a generator that is seeded by the step alone. The second does repeat the earlier run's noise.
By reading, the passes leave no trace in buffers, modes, the trainers' logs or `run.stop()`, and all ranks decide on gathered values. No example deals its samples by hand. Two groups with dropout, a batch norm and a noise schedule ran from the store on the fake GPU and under PyTorch 2.11. The latter showed that a gradient may follow the batch by less than 3%, so any change beyond rounding now counts.
The 13 old cases that start from the store pass.

That reader also checked the changed tests. `test_a_function_repeats_nothing_in_another_shape` is stricter: where it allowed a gap it demands the refusal, and its last line implies the one that it lost.
The test that replaces the warning's has both of that test's inputs, and demands no loss or a refusal where a warning would do. The two expected failures accepted a refusal. Their replacements have their cases, and demand it with its check's name.

Another reader attacked samples-e8 with 15 bodies in one process, and found nothing new. Six correct schedules trained, among them a weight of zero in step 1, a growing length with its positions, and a write into the batch.
Five bodies that sample only by the step were refused, also with bits, one vector, dropout, noise or an input that needs a gradient. Four that also use their batch were missed, with samples that are bits, one vector or only labels. Those belong to samples-e1.

**What is open (samples-e1).** No finite number of passes shows a choice that begins at a later step. And beside a real batch, a sample that is chosen by the step and then augmented at random looks like noise whose size follows a schedule.
Its test was expected to fail. 
No rule can close it and keep what the documents offer. Take two bodies that pass `table[run.current_step]` to the model beside the batch. In one the table holds samples, and in the other a schedule's values, and the numbers may be the same.
Spareline sees the same program, but the first needs a step that counts on, and the second one that begins anew, as `rates[run.current_step - 1]` does. Any rule gives both the same step, or refuses both.
So a step that counts on from the origin would only move the wrong answer to every schedule. To refuse each body that reads the step until its script says which kind it is would be safe, but would refuse the recipes for schedules and the trainers' own.

A second reader went over that argument, by reading only, and it holds for a table beside the batch. It does not cover the expected failure's own body, which drops its batch from step 3 on: the same test at a later step would show that.
But such a test at chosen steps only moves the gap, one at every step would multiply the passes, and a pass for a step that has not come sets variables that the run cannot take back.

**Since then** a run from the store [continues the step](../continuing-from-the-store.md), so samples that follow it go on, and their check is gone. `test_a_chain_of_runs_trains_what_plain_restarts_do` has taken the place of its tests.
