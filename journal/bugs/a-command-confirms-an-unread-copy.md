# A save, a pin or a stop confirms a damaged copy in the store

It was a known issue, which [9c8-runbook-3](9c8-runbook-3-verify-tells-no-leader.md) had left open.

**How it showed.** A bit flipped in the store's copy of a held run's checkpoint. `save --durable`, `pin` and `stop --wait` exited 0, and the sound copies on the disks could then go.

**Cause.** A confirmation compared only sizes, and a pin did not look at all.

**Fix.** Hosts read every shard of a copy that was in the store before the command: the present state's for a save or a stop, the pinned one's for a pin, and in an operator's stop those of the pins that the disks still have.
The disks keep theirs meanwhile. Two failed reads label the copy, and it is uploaded again. `pin` waits 20 s for the read, and fails if the only copy is bad. Without a live host, `save` and `stop` read the copy themselves.

**Tests.** `a_save_a_pin_and_a_stop_repair_a_copy_in_the_store_that_nobody_has_read` and `a_pin_of_a_damaged_checkpoint_that_only_the_store_has_fails`. The simulator's store now also confirms by size alone, as the real one does.

**Cost.** Such a command reads a checkpoint once, within `store_mbit`. A stop's uploads go first, and others wait.

**What stays.** An upload that has just ended is trusted. A pre-emption begins no read of an older pin, and [ends any read in time](9c8-readback-1-a-read-outlasts-the-notice.md). A new leader does not go on with a pin's read. A launcher that has to look for itself does not read the whole checkpoint, because every machine would.

**A look now reads what has changed.** The listing that gives the sizes also gives each object's last change, so a look reads the shards that were written to after their manifest, the latest first. In a folder it goes by `ctime`, which no tool sets back.
An object's ETag in the manifest would show the same changes, but would be wrong in every copy of the store and missing from older checkpoints. Neither shows a bit that rots beneath the store. In a copied store all shards may look changed, so the reads end after 10 s.
