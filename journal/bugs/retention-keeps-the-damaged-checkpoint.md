# Retention deletes a sound checkpoint in favour of a damaged one

Ids: 9c8-ops-3. Found by the independent test of the operator's tools.

**How it showed.** The store had A and B, and one bit of B flipped. When C arrived, A was deleted, which left one readable checkpoint where two were promised.

**Cause.** Only a restore read the store, so the log went on counting B.

**Fix.** Before a checkpoint expires from the store, hosts read the newer ones back, with their manifests. They read at most the newest five, and leave out one that was uploaded in the last two seconds (under `store_mbit`, all such). Two reads that find a shard damaged or missing label its checkpoint, which then replaces nothing. A read that fails shows nothing: the deletion waits, and the status says why.
The reads stay within `store_mbit` and yield to uploads, until two checkpoints wait for their deletion. The next upload then waits for the reads and the sweep. A stop waits five seconds for them, and leaves the rest to the next job.

**Tests.** `a_checkpoint_that_is_damaged_in_the_store_replaces_no_other`, `a_store_that_is_never_idle_does_not_grow_without_end` and `a_scrub_finds_a_flipped_bit_in_a_shard_or_in_its_manifest`.

**Cost.** With `keep_last_checkpoints = 2`, each checkpoint is read from the store once, and with five or more, four times. A store that is never idle holds up to two checkpoints more, and spends a third of its time on reads. That of a stopped run may hold three more. A store with `store_mbit` and time to spare reads each checkpoint twice. There is a new kind of job.

**Not taken.** Letting `checkpoint verify` tell the leader would protect only the runs whose operators happen to run it.

**What failed.** At first all shards were read at once, and the reads went first as soon as two checkpoints waited. On a store that was idle for nearly half of the time, each upload cancelled all reads just before their end, and the next upload then had to wait for them. `any_faults_leave_the_run_restorable_and_it_heals` showed that. A limited store is now read a quarter at a time.

Letting four checkpoints wait broke the bound of four folders that the audit's `tight-store` checks. Merely lowering that to two made uploads late, since each still cost one read.
So a limited store is read newest first, also while a manifest is written, and those reads still count once the next checkpoint has arrived. That is one read for two uploads.
The same test then still failed in half of its runs, because the store caught up too slowly after a restore. Trusting every upload of the last two seconds, and not only the latest, ended that.
