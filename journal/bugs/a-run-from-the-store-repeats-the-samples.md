# A run from the store repeats the earlier run's samples

Ids: titan-3, and the first READ item about storage.

**How it showed.** A torchtitan run from the store trained on the same 24 batches as the run before it, although it had another `--seed`, and nothing said so. The same
held for every stream with a seed of its own, also under Hugging Face and Lightning, and for any data if the runbook was followed to the letter.

**Cause.** A new run counts its batches from 0, and took nothing about the data from the checkpoint.

**Fix.** `data/continuation.py` decides when the checkpoint is taken over. If an endless stream begins with the earlier run's first batch, each shard goes on where
the manifest's step log and its count of skipped batches say that it was. These offsets and the stream's seed are part of the state, and the earlier resume points are kept.
If the shards or the microbatches differ, the rest of the stream cannot be dealt out anew, and the run is refused. A stream with `epochs` begins anew, since it asks for whole passes.

Data with random access at first only warned, and repeated its samples. Now a loader over a dataset of the same length, and a function with the same first batch, go on too: the script
gets a `BatchId` that counts on, while the log counts from 0. With as many shards and the same batch size, each shard goes on exactly. Otherwise the run begins after the last used sample.
The manifest of a resized run says where that is (`undealt_batches`), because its step log does not. A function is opaque, so with another batch size nothing tells its data from other data, and it begins anew with a warning.

**Tests.** The tests of streams and other data in `test_from_store.py`, `each_group_has_come_past_the_batches_of_its_steps_and_those_that_were_skipped`, the case
`titan/from-store-repeats-the-samples`, and `test_through_every_kind_of_event_it_ends_as_plain_torchtitan_that_follows_the_log`. The case
`titan/another-layout-restarts-the-schedule` now changes `dataloader.seed` too. It would otherwise be refused, and pass without looking at the schedule.

**Cost.** The protocol is version 44. Manifests have the field `skipped_batches`, and shards a note of how the stream is read. A stream from a checkpoint without that note is refused unless its order
changes. A run that 51cc3b88 began from the store reads as it did. One that a later commit began before this fix resumes, but needs `skip_checks("new-samples")` to go back to its step 0.
A stream without an exact `state_dict` reads up to its place, as on any host that takes over. A stream's changed batch size hides that the data is the same, and gets only the warning.
Another dataset of the same length, or a function that only returns its batch's number, begins in its middle. A function that indexes a finite list of which the earlier run has used only a part needs `skip_checks("new-samples")` for a whole pass.
A loader's workers prefetch in vain if a run is resized whose origin had left its groups uneven. A loop that chooses its samples by `run.current_step` still begins anew, because the new run counts its steps from 1.
A function is called up to seven more times when the origin is loaded, outside the protection against batches that crash or hang.

**Attack.** These holes were found, and each has a test in `test_from_store.py` now.

- A stream with random noise, such as a masking collator's, passed for one that another `--seed` shuffles, and repeated its samples without a word. It warns.
- So does a batch function, which may ignore the seed.
- A stream whose first batch has no noise went on under the new seed, and then did not fit its resume point. So did one from a run with the seeds of before DATA-26. It keeps the earlier run's seeds.
- A run that 51cc3b88 had begun from the store did not read its stream from the beginning when it replayed from its step 0.
- A short stream was refused because it could not fill a step of the *earlier* run, which the comparison asked of it.
- Other data with the same first batch was refused with a hint about shuffles. The refusal now names the cause.
- The refusal's remedy failed in the same folder, where the first batch is already a fact of the run. The hint now asks for a new one.

It held with Hugging Face's and Lightning's trainers, with and without a length and across an epoch's end. With real processes it held after a run with a skipped batch and
a long absence, through a blackout and a kill of the new run. The earlier versions' runs were stand-ins in the stub, not their own folders. The fix's tests of streams fail without it.
The changed case still checks the same rates.

Its author attacked the part about random access with a change of shape under FSDP2, and with a run that was resized from three groups to two. Its test of other data lost three cases, which now go on and have
a test of their own, and a shuffle with another seed now warns.
A second reader found the three stricter than before, since their samples must now equal those of an unbroken run. But no case was left that forbade a needless warning, so their test now does.

A second reader ran a loader and a function through three runs in a row, with a kill, resizes from two groups to three and to one, a blackout before the first save and a change of shape. No sample came twice.
That reader found and mended four holes, each with a test in `test_from_store.py` or `test_trainer_records.py`.

- One epoch under Hugging Face or Lightning began in the middle of a pass, so it had some samples twice and others never. A trainer that counts epochs now begins a whole one.
- A function whose shards or groups have files of their own repeated samples silently in another shape. Unless it deals its batches in turn, as `indices` does, every shard now begins after the furthest one.
- A function over a list that the earlier run had used up raised or gave empty batches. It now begins anew, with a warning.
- A function that ignores its `BatchId`, as one that reads `run.current_step` does, repeated silently. It now warns.

A third reader found that [another shape passed over samples](a-run-from-the-store-passes-over-samples.md), and that a function which samples by `run.current_step` only warned, and not even that if it added noise.
Such a function is now refused. It is asked for its batch with fixed noise, under two numbers and in two steps.
That costs up to six more calls, and refuses a function that draws at random and whose values, but not shapes, follow the step. Nothing tells that from a sample with noise on it, so the refusal names another `--seed` as its remedy.
It was run only in the stub, where a fourth reader found [a false refusal](a-run-from-the-store-passes-over-samples.md). No example's or trainer's batch function reads the step.

A loop that picks samples by `run.current_step` in its body, beside a source that does vary, has [a file of its own](scripts-that-choose-their-own-samples.md).

**Since then** a run from the store [continues the step](../continuing-from-the-store.md), so samples that follow it go on, and their check is gone. `test_a_chain_of_runs_trains_what_plain_restarts_do` has taken the place of its tests.
