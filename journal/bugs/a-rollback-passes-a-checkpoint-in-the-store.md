# A rollback passes a checkpoint that is in the store

Ids: 9c8-core-5. Found by the independent test of the core.

**How it showed.** The job was killed just after the manifest of checkpoint 60 had reached the store, and the next job lacked the workers' disks. It loaded checkpoint 30 and rolled back to it.

**Cause.** Only a worker's report told the log of an upload, and a restore looked in the store only for what the log listed there.

**Fix.** Before a restore passes over a checkpoint that the log lists only on the disks, a host looks for its manifest and shards in the store. If they are there, the log lists it as durable, which also bounds rollbacks. While the store fails or is absent, the restore may load an older checkpoint and replay, but a rollback waits `boot_wait_s`.

**Tests.** `a_checkpoint_whose_upload_the_log_has_missed_is_found_in_the_store`, with a store that works, refuses requests, or is not mounted.

**Cost.** A store that hangs delays such a restore by up to `holder_wait_s`.

**Not taken.** Downloading the shards whatever the log says would have left the bound on rollbacks blind, and would have made every unfinished upload look like a failing store.
