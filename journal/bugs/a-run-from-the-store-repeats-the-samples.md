# A run from the store repeats the earlier run's samples

Ids: titan-3, and the first READ item about storage.

**How it showed.** A torchtitan run from the store trained on the same 24 batches as the run before it, although it had another `--seed`, and nothing said so. The same
held for every stream with a seed of its own, also under Hugging Face and Lightning, and for any data if the runbook was followed to the letter.

**Cause.** A new run counts its batches from 0, and took nothing about the data from the checkpoint.

**Fix.** `data/continuation.py` decides when the checkpoint is taken over. If an endless stream begins with the earlier run's first batch, each shard goes on where
the manifest's step log and its count of skipped batches say that it was. These offsets are part of the state, and the earlier resume points are kept.
If the shards or the microbatches differ, the rest of the stream cannot be dealt out anew, and the run is refused. Data with random access, and a stream with
`epochs`, still begin anew, as a second run of fine-tuning should. They warn if the order may be the same.

**Tests.** The four tests of streams and other data in `test_from_store.py`, `each_group_has_come_past_the_batches_of_its_steps_and_those_that_were_skipped`, the case
`titan/from-store-repeats-the-samples`, and `test_through_every_kind_of_event_it_ends_as_plain_torchtitan_that_follows_the_log`. The case
`titan/another-layout-restarts-the-schedule` now changes `dataloader.seed` too. It would otherwise be refused, and pass without looking at the schedule.

**Cost.** Manifests have the field `skipped_batches`, and shards a note of how the stream is read. A stream from a checkpoint without that note is refused unless its order
changes. A run that an earlier version began from the store resumes as before, but needs `skip_checks("new-samples")` to go back to its step 0.
A stream without an exact `state_dict` reads up to its place, as on any host that takes over. A changed batch size hides that the data is the same, and gets only the warning.
