# Known losses that are only narrowed, or stay

## A volume that is mounted late

A worker that starts on a bare mount point reports an empty disk, and a restore that has every disk's answer rolls back at once.

| Option | Verdict |
|---|---|
| Log an ID for each disk, and wait `boot_wait_s` for a folder without it | Not built. A disk that is really lost, or a pod without a volume, looks the same, and the whole cluster would idle for 15 minutes to save at most one checkpoint interval. The worker would also have to notice the mount and start again. |
| **Refuse an empty folder on a volume that `/etc/fstab` lists and that is not mounted** | Chosen. The worker is then absent, and a restore waits for it. |

Kubernetes mounts a pod's volumes before it starts. A volume that a script or a systemd unit mounts is not seen.

## A save waits for busy groups

`on_step` may change the state, so the state of step n exists only once some group has left that hook. The update has overwritten the state of step n−1, and a model with an EMA swapped in has its own weights only in a variable of the script.
So while every group is in such code, there is no state to save that the log's digests would accept. A copy of the state at every step would cure that, at the cost of a checkpoint's snapshot in each. The gradient log has those steps on the disks.

## A deleted redo file

This one is fixed. The database notes that `log.redo` is in use before the first record, and takes that back at a clean close. A start that misses the file keeps the log, and marks it as incomplete for the rejoin gate.
Setting the log aside as damaged would have thrown away a whole run if only `log.redb` had been copied from every coordinator.

## Uploads behind gradients

This one is bounded. An upload that yields still gets 4% of a full link. Once it is as overdue as a copy that pauses the run, it gets half. Giving it half from the start would slow every run whose link is full and whose checkpoints are frequent.

## Two fixes that are written, but not in use

- `experiments/log_id_thread.patch` lets a worker save from memory when its whole file system blocks, which then took 12 s. By our reading the history and the logs still block under `spareline launch`, and the patch slows each commit.
- `experiments/changes_before_the_loop.patch` also refuses a parameter or buffer that is added or replaced between `Run(...)` and the end of the first pass. Its own 35 tests pass. It could refuse a trainer's set-up, and the trainers' suites have not run with it.
