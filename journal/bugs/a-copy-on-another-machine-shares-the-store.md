# A copy at the same path on another machine used the original's store

Ids: storage-a9.

**How it showed.** A copy that was put at the original's path trained on, and removed the original's checkpoints from the store.

**Cause.** A folder counted as a copy only if its path had changed.

**Fix.** `place.json` also records the machine. Another inode on another machine is a copy, and is refused the original's store. A volume or a shared file system keeps the inode, so Kubernetes and Slurm may still move a coordinator. On FUSE, 9P and SMB an inode shows nothing, and the folder counts as shared. A store on the folder's own file system has been copied with it, and is allowed.

**Tests.** `a_copy_at_the_same_path_on_another_machine_gets_no_store_that_both_reach`. It writes the other machine's record by hand, and no second machine was used.

**Cost.** A backup that is restored on another machine needs an operator's word if its store is elsewhere.

**What no fix can catch.** A copy on FUSE, 9P or SMB looks like a new mount of the original. A clone of a disk has the same bytes and inodes as a volume that has moved. A copy in the original's own place has those of a restored backup. A fence in the store cannot help,
because the original is at rest and has written nothing that the copy lacks. Both must go on as the run itself would, which includes retention. The first to publish a checkpoint makes the store veto the other's log.

**Attack.** `spareline run` was given other host names and machine IDs in a namespace. The same folder resumed, as did a renamed one, one of log format 35, and one that was moved or restored with its store inside. A copy with a store elsewhere was refused.
One thing broke: a folder on a FUSE mount that had other inode numbers on the next machine was refused as a copy (checkpoints-a1). That is fixed, and `only_a_file_system_that_keeps_inodes_can_show_a_copy` has the list. No real Slurm or Kubernetes was used.
