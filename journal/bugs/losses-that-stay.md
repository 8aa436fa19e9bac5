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

## The last group fails

If the groups get their signals in turn, the last one trains on alone, and may then lose its state or its mount of the store.

**Proof.** Until the last signal comes, the run looks like one whose other machines have been drained, which must train on. The steps since exist only in the last group. To be sure of them, every drain that leaves one group would have to stop the run.

**Weighed, and not built.** A save when the last but one leaves would lose fewer steps. But every pre-emption passes through that state, and the save would then be in the way of the stop's own, which is the far likelier case.

## The store's mount hangs on every machine

The state is only on machines that cannot reach the store, so nothing can put it there. The gradient log has the steps, and the launchers exit 1.

## A grace period that fits one upload

Two uploads that each need over half of the time cannot both end in it. [The last step goes first](../one-deadline-for-a-stop.md#pins), and the launchers exit 1.

## Work that is left to a late main group

The work needs the weights of step n, and the next update overwrites them in every other group. So either all groups wait for the late one without limit, which breaks the 30 s, or the work is lost if that group then dies.
A kill in the middle of the work, and the death of all three groups that hold that step's hook, leave nobody to do it. In each case the job fails and names the step.

## Work that a clock triggers

A successor runs the same code, and its own clock says that nothing is due. That is also a correct run of the script, in which the first process had found nothing due. Only the dead process knew the difference.

## A clone

A clone's log, folder and store are those of a job that was requeued. A rule that spares the original's checkpoint through any number of the clone's jobs must therefore spare the first checkpoint of every job for good, and the store would grow without limit.
[The last stop's checkpoint stays](9c8-K10-a-clone-deletes-the-originals-checkpoints.md), which covers one job.

## Rot in the store

Only a read of all bytes shows rot, and it can begin just after the read. A pre-emption has no time for that read, and every machine's launcher would make it. The commands that have the time do make it: `save --durable`, `stop --wait`, `verify`, and now `pin` without a limit.

## Evaluations, buffers and skipped batches

[The proofs for gradients](faulty-arithmetic-that-stays.md) hold for a share of an evaluation and for a buffer too: a value of ordinary size is one that some script gives, and only computing it elsewhere tells.
Sampling shares as steps are sampled has not been tried. It would find a lasting fault no sooner than the sampled steps of the same GPU do. Other buffers than running statistics may hold a time, so comparing them would halt sound runs.

A batch that ends two machines' processes looks the same whether the batch or both machines are at fault. A third try would move the limit by one, and cost a third machine for each bad batch.
