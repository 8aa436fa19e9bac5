# A confirmed checkpoint's folder is never synced

Ids: 9c8-record-1. Found by the independent record of clients' requests.

**How it showed.** The uploading worker was killed just after it had made the step's folder. The second upload succeeded, `checkpoint save --durable` printed 11, and after a power cut the store had only step 4.

**Cause.** A folder's name was synced only by the call that made it. A later call found the folder, and took it for durable. The folders of a run in the store, of shards, of sums and of nodes had the same mistake.

**Fix.** `crates/node/src/durable.rs` makes folders and renames files, and always syncs. Whoever confirms data also syncs every name on its path, once in each process, whoever has made the folders.
A folder store syncs the run's folder before each manifest.

**Tests.** `python/tests/test_power_cuts.py`. Its power cut keeps only what was synced. The older blackouts keep the page cache, and could not see this.

**Cost.** One `fsync` more for each checkpoint, and one for each folder on a path when a process starts.
