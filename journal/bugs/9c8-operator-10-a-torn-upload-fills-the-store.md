# A torn upload fills a store for good

Ids: 9c8-operator-10. Found by the second independent test of the operator's tools.

**How it showed.** After a crash in an upload, a bucket with a quota never took another checkpoint.

**Cause.** A sweep removes only steps before the newest checkpoint in the store, so that a late one can harm no newer checkpoint.

**Fix.** Once the store has refused an upload for three seconds, a host removes the shards of the steps between the two. It never removes a manifest, and looks for one before each shard.

**Tests.** `a_torn_upload_gives_its_room_in_a_full_store_to_the_next`, for which the rig's quota now counts unfinished uploads too, and `torn_uploads_are_cleared_without_a_newer_checkpoint_and_nothing_else_is`.

**Cost.** One listing for each refusal. A host that is paused between its look and its deletion, while that very step is uploaded again, removes one shard. The scrub finds that before retention relies on it.
