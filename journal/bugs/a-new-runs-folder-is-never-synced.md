# A new run's folder is never synced

Ids: 9c8-record-4. Found by the independent record of clients' requests.

**How it showed.** After `checkpoint save --durable` and a power cut, the folder of `spareline run --dir NEW` was gone, and the same command began another run.

**Cause.** The function that makes folders left the sync to its callers, and some did none.

**Fix.** It [syncs each folder that it makes](a-confirmed-checkpoints-folder-is-never-synced.md). A look at every other write found more that were not synced: credentials and their rotation,
the markers of a new run, of `--from-step` and of a host's first state, a shard that is set aside, and what `spareline.convert` writes.

Logs, histories, `run.json` and reports stay unsynced, since no run relies on them. So do `sitecustomize.py`, which is compared at each start, and a host's notes that only save it a restart.

**Tests.** `python/tests/test_power_cuts.py`.

**Cost.** A few calls of `fsync` at the start.
