# A slow store stopped heartbeats, and one that hung stopped the local saves

Ids: storage-15, storage-16.

**How it showed.** With a second for each sync in a shared folder, healthy hosts were evicted at most checkpoints. With a mount that hung, saves to the disks and restores from them stopped.

**Cause.** Work on the store ran on the host's runtime. Beginning an upload in parts blocks its caller, which was the network thread. A cancelled request kept one of the three threads of the local disk.

**Fix.** Every job that needs the store runs on a runtime of its own, and goes back to the host's for the local disk and the link's rate limit.

**Tests.** `a_store_that_hangs_takes_no_thread_of_the_local_disk`.

**Cost.** A host that has used the store keeps one more thread, and has up to three more while it works there.

**Attack.** The code was read, and nothing was found. `an_upload_begins_without_the_hosts_own_thread` now tests storage-15, and fails if uploads run on the host's thread.
