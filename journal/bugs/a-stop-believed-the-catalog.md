# A stop said that the store had what it lacked

Ids: storage-3, storage-21, storage-13, and the missing syncs.

**How it showed.** With a held run and an emptied store, `save --durable` and `stop --wait` exited 0, and `forget-store` was refused. A stop cut off the upload
of a pinned checkpoint. A delayed write put the manifest of a swept checkpoint back, and a stopped run left it there.

**Cause.** All three commands read only the catalog, and a stop looked only at the last step.

**Fix.** They have a host look for the store's newest checkpoint, and for the pinned ones that the disks still have. One that it does not find is labelled incomplete, and so
uploaded again. A stop also waits for pinned checkpoints, names those that are only on the disks, and sweeps once more. `Store::publish` checks the shards again after its write,
and removes a manifest that has lost them. An export syncs its folder, a new store its parent, and a shard whose folder could not be synced is removed.

**Tests.** `a_held_run_notices_what_its_store_has_lost`, `a_stop_sweeps_a_manifest_whose_write_was_delayed`, `a_store_that_is_absent_at_a_stop_does_not_have_the_last_step` and
`a_stop_waits_for_a_pinned_checkpoint_and_counts_its_upload_as_progress`. The syncs have no test.

**Cost.** A new job, two new fields in the status, and one more listing for each upload. A stop takes a few more requests to the store, and the uploads of its pins. If the store is down,
it now waits for `final_save_s` and fails even if the last step was stored earlier. A write that lands after the run has stopped stays until it resumes.

**Attack.** With every host dead and the checkpoint removed from the store, `save --durable` still exited 0, and a stop looked no further (storage-a6). Both commands now look for it themselves, and [fail](a-deleted-store-passes-for-durable.md) if they cannot
open the store: `without_a_live_host_the_command_itself_looks_at_the_store`. A host that could not list its shards at its start never tried again (storage-a7), and now does:
`shards_that_cannot_be_listed_at_the_start_are_found_later`. `a_manifest_that_lands_after_its_shards_were_swept_is_taken_back` tests the second check in `publish`. Each of the three fails without its fix. The syncs still have no test.
