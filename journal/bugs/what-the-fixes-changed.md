# What the fixes changed

Every change of behaviour between 51cc3b88 and bbd3c4f0. [The changelog](../../CHANGELOG.md#upgrading-from-commit-51cc3b88) keeps those that need a step from users.

- An optimizer's hook may assign a helper's count and then call the method that advances it. A cache that a hook fills, and whose result training reads, needs `host_local`, also if it is a `functools.cache` without arguments.
- If the copies of a shard have come to share a rank, and only hosts that are leaving are far enough from them, one of those takes a copy.
- A host that was cut off and replaced no longer makes a former mate or its successor delete a copy of a stored sum when it comes back.
- A `for` loop may test the loss of an inner loop in an `assert`, or in an `if` that only logs or raises.
- The status names an error of a device or a disk that keeps the run from committing.
- The first gradient of a new or returning process is compared with older processes' before it commits, which costs one pass. The run halts if new processes on two hosts differ.
- With steps of 10 s or more, a group that returns computes an older group's batch in its first step and adds nothing to the sum, so that no step waits for that pass.
- A batch that ends its process is also skipped in a run of two groups without a spare. A run that it keeps from committing halts and names it.
- After a restore that leaves only new processes, each group computes its batch of the last committed step again, which costs one pass. The run halts if none gets the logged norm, unless the script, its arguments or its settings have changed.
- Under Hugging Face and Lightning, [a silent evaluation is left behind](../../docs/TRAINERS.md#an-evaluation-that-hangs) after `late_max_s`. The next main group repeats it with the same weights and saves, as it now does [after a kill](../../docs/TRAINERS.md#when-the-main-process-dies) or an error of a GPU before or in an evaluation or a save. Other loops can do so in `run.on_takeover`. What Lightning's `on_train_epoch_end` logs in such a repeat ranks no checkpoint.
- After a clean stop, the new processes' first step is [compared](../../docs/BAD-DATA.md#new-processes) with passes that the old ones computed and threw away, and the run halts if they differ. After a deliberate change of the data or of a library, `--new-settings` goes on. So `spareline stop` runs the loop's body once more, beside the save.
- An update that keeps failing with an error of a device, a disk or a peer no longer halts the run, which restores until the fault has passed.
- A restore no longer waits anew for each checkpoint that the store is known to lack, as after `accept-loss`.
- A dispute that spares have failed to settle halts the run after `step_retry_s`, and no longer after ten times that.
- The status names a lone group's host that a returning host cannot reach, and a stop saves its state in the store. That stop used to end unsaved.
- The Slurm script looks at the store if its launchers have left before a stop that no host has confirmed.
- A lone group also waits for a standby whose link is so busy that single frames take seconds. Such a standby could stay out for good.
- A commit also waits for a sum that has queued on a slow disk behind that of a redone round or behind the listing of the disk, and for a disk that has fallen behind when the other host of its stripe has gone. Such a step could commit without a stored sum.
- If several hosts of a lane share a machine whose port is dead or slow, they are evicted, and not their peers.
- An exchange that stands still is redone after about `reduce_s`, however long the updates, checks, syncs and stalls of earlier steps were.
- A host whose port on the gradients' network is dead or slow is evicted. Of the last two groups, the one that reaches the spares is kept. Healthy hosts on narrow links are no longer evicted for want of `link_mbit`.
- A group that sat out a skip is checked when it returns, which costs one pass. A step with passes of 25 s or more goes on without a doubtful group, and with 12.5 s or more groups are sampled in threes.
- `reduction = "backend"` reduces each bucket twice and compares the results, which doubles its traffic.
- A stop restores and replays if no host has the state of its last step, so it can take longer. After SIGTERM it allows `final_save_s` for that.
- An operator's stop waits up to `final_save_s` for hosts that a launcher is starting, if it needs them for its last checkpoint. Launchers tell the leader of those with a new command.
- A stop waits less long for the holder of a synced sum, and ends unsaved where it used to halt for want of a sum. It waits up to `outage_s` for a host that could take its second copy.
- A host may join although a batch function's first batch has been damaged or repaired. The warm-up loads the second batch too.
- A batch that crashes or hangs its process, or hits an illegal address on a GPU, is skipped once spares have failed on it too. With three groups or more, another group's hosts try it if no spare can.
- The exchange of gradients has checksums, which read each gradient several times more. Damaged gradients are sent again.
- One flipped bit in a constant tensor restarts its host, also in a lone group and in a small tensor.
- A check of a stream without a state borrows the batch from its owner, and no longer reads the epoch. A check of any stream gives up after `load_batch_s`.
- Commands carry the place in the log at which they were given, and are logged with their answers.
- Coordinators refuse a command or a launcher whose file has another run's `name` or `run_id`. `spareline run` writes `run_id` into its file.
- A batch that trips a device-side assert, or that raises in a `for` loop or a sharded model, is skipped once spares have failed on it too.
- Set-up records and resume points are encrypted and authenticated in the hosts' `TCPStore`s.
- Without credentials, hosts on loopback seal those values with a secret that only their user can learn. They must all run as that user.
- A new host, a launcher and a command without `run_id` need answers from most of the coordinators' addresses that they were given, so keep that list current.
- Every host starts with the launcher's `sitecustomize`, which keeps a script's own process group on loopback.
- A run in which the only group hangs, or a rank in every group, goes on after about a minute. A hung process that no spare can replace is restarted, and a step that hangs four times halts the run. A script that keeps calling modules or moving data is waited for.
- The other groups go on after 20 s without a host that is silent in `run.evaluating()`, or whose loader hangs in a check. `run.evaluating(seconds=...)` declares a longer silence.
- A group whose script has raised between two steps, as in an evaluation, hands the duties of the main group to another.
- A process whose own signal handler has run counts as killed in the code after its loop, which is then run again. One group is enough for that, and launchers give up if its restore stands still for `user_code_s`.
- The same command no longer runs the code after the loop of a sharded run that has succeeded. `--resume` does.
- A certificate must be signed by `ca.pem` itself. Intermediates are ignored.
- Folders are made with mode 0700, and one that another user owns or may have prepared is refused, also in a rootless container, as is a path through a folder of yours that has mode 0777. The launchers load no module from one that is put in its place later.
- That also holds for a node's or a launcher's `--config`, the store before each upload, the `--dir` of a drill, a demo or a benchmark, and the Slurm script's `RUN_DIR`. A `RUN_DIR`, `logs` or `history` to which everyone may add files is refused.
- What a stranger has left in a `RUN_DIR`, or in a folder of yours that was once open, is refused. So are a `--config`, credentials and a store that everyone may change, and a `RUN_DIR` of mode 0777 even if it is root's.
- A `RUN_DIR` or a store that a stranger has put into a folder of yours or of your team's is refused too, even if its group may write there. Refusals say how to make a store that others cannot read.
- The Slurm script starts no job and no host in `/tmp`, where Slurm puts them on a node that lacks the working folder. A new run's folder is no more open than its store.
- A coordinator or a host with a umask of 000 closes the run's folder in a store to other users before it writes there. If it may not, as with a colleague's run, its writes fail.
- Under a umask of 000, the Slurm script lets no group write to the job's files. A team that needs that submits under 002.
- A store that everyone may write to (mode 0777 or 1777) is refused, also for reading, and when `spareline run` or the Slurm script resumes a run: close it, or move your runs into a folder of your own inside it. The `checkpoint` commands and `--from-store` check a store's path as the nodes do, and read another user's store below a public folder only if `SPARELINE_STORE_USERS` lists their uid.
- A stranger who takes the name of a run's removed folder, or of its store, can no longer stop the run, or have its hosts delete your files through a link.
- A coordinator refuses a copy of its folder that would use the original's store. `store` may move to a location that has the run, and a relative one in a file is relative to that file.
- The two copies of a shard are on two machines if the cluster has two. The log records hosts that have long been away, and checkpoints no longer wait for them.
- A stop saves its last step in the store even if no host is left to take a second copy, as when hosts get SIGTERM one after another. That save replaces no checkpoint, and is not restored, until it has a second copy.
- A new leader does not take a live host that is cut off from it for a blackout if a restarted host can reach that one.
- A stop and `save --durable` look at the store before they report that it has a checkpoint. A stop waits for pinned checkpoints, and fails if one is only on the disks.
- `checkpoint verify` fails if it cannot open the store, `list` if it cannot read a manifest, and `export` if the newest checkpoint may be unreadable. `list --json` has `null` for what it does not know.
- A checkpoint whose save a rewind overtakes is still pinned if it is the first after a multiple of `pin_checkpoint_every_steps`.
- The run's record in the store has a checksum. Records without one are still read.
- `checkpoint export` fails if the ranks' copies of a parameter differ (`--first-copy`). It includes a submodule named `optimizer`, extra state that is a tensor, and with `--optimizer` the entries that are no tensors. A top-level submodule named `spareline` is refused.
- `--from-store`, `--from-run` and `--from-step` are refused if the folder has another origin, also when only `--from-step` is dropped, and `init` refuses coordinators whose origins differ.
- More values outside the state are refused before step 1: an iterator that training reads, a value that any helper keeps from its first batch or draws in its first pass, and an object that counts towards `run.stop()`.
- A host whose script perturbs or swaps the weights, as SAM does, stops reading them in the background once a save or a resync has read the wrong ones.
- A `defaultdict`, an `OrderedDict` or a named tuple that an update puts into `state` keeps its class on a new host. A factory that cannot be saved is refused, and so are numpy arrays that an update makes overlap.
- A stream is refused at the start if reading one of its shards changes the batches of another.
- Ranks that hold a parameter of one name are refused if its copies would drift apart (`replicas`). An all-to-all among FSDP2's ranks needs `data_parallel=`, unless its mesh dimension is named `ep`.
- On NCCL, `.item()`, `.cpu()`, `torch.cuda.synchronize()` and their kin raise `GroupBroken` if a collective that nothing had waited for was aborted.
- A tensor that one module registers as two buffers is saved under both names. An earlier run of such a model goes on only by `--from-store`.
- `--from-store` refuses tensors that only one side has, and `state` that differs by rank in another layout. `skip_checks("from-store")` allows them.
- The function of a `LambdaLR` is a setting, and one that gives two rates for one step is refused (`schedule`). An earlier run that has one, as under Hugging Face and torchtitan, resumes with `--new-settings` once.
- A step commits only once its sum is synced, also with `stored_sums = "auto"`, and a third copy goes to a host outside the lane.
- Under Hugging Face and Lightning, the best checkpoint, the log's history and early stopping follow a rewind, and checkpoints of abandoned steps move to `_abandoned`. `AsyncCheckpointIO` writes in the foreground during training. `save_last="link"` follows the same rules. A script's own `CheckpointIO` that writes is refused if a `ModelCheckpoint` would use a name twice.
- With `--new-settings`, the pass of the first new step reads the new values in `state` and `param_groups`, and the new schedule's rate. It used to read the old ones.
- A trainer's records also follow `accept-loss`. Lightning's checkpoints at a URL are written beside their place, and then moved.
- A value outside the state that an optimizer's hook changes in the warm-up is refused before step 1. A value that training reads through a script's own `mean()` or `sum()` is watched, and a counter named `self.step` may go into logs.
- A pass that reads on in a file, a `BytesIO` or a queue is refused, and so is a `functools.cache` that keeps a value of the first batch. `host_local` allows them.
- A trainer's hook that changes the training data, the optimizer, the accumulation, the clipping or the number of steps is refused. So is an override of Hugging Face's loop or clipping.
- A gradient that a check contradicts no longer commits. Unless the difference is noise, a spare gives the third opinion, and the run halts without one. A step is checked before a limit on spikes skips it.
- A PyTorch host with credentials refuses to listen beyond loopback without `--trusted-network`, `GLOO_SOCKET_IFNAME` or `NCCL_SOCKET_IFNAME`.
- A host whose default cache for `torch.compile` is another user's gets a private `TMPDIR`.
- `spareline run` takes `--credentials` and `SPARELINE_CREDENTIALS`.
- A `store` whose URL holds a password is refused.
- A status page on loopback without credentials answers only under `localhost` or an IP address.
- The log and the protocol record whether the code after the loop has finished, and the status has `end` and `is_success`. Launchers stay until that is known, and trainers write no `.finished` file.
- A script that exits 0 before the run has ended halts the run, unless it has closed its `run.batches` or was sent SIGTERM.
- No restart ends a hold, a halt or a finished run, and the same `spareline run` no longer does. Pass `--resume`, or change the script. `spareline resume --if-stopped` undoes only a stop.
- `new_hosts_resume` now concerns only an operator's stop, may change during a run, and is off in the Kubernetes manifests.
- A host whose script has been edited is refused while hosts with the old one live (the check `same-script`). A script is known by the text that Python loaded, and not by what its files hold later.
- A host whose loader uses `forkserver` no longer hangs when it exits.
- A hello has its job's age and script. A coordinator keeps `ended.json` in its folder.
- `demo`, `drill` and `bench` refuse to start while `SPARELINE_CREDENTIALS` is set. A host's shards and stored sums have mode 0600.
- Shards note strides and the types of numpy scalars, and keep values over 8 MiB in a tensor. An earlier run whose `state` begins with a numpy scalar resumes with `--new-settings` once.
- An update that changes a module in a way that cannot be saved is refused (`model-changes`), and so is an optimizer that keeps numbers in a list or a dict of its own (`optimizer-tensors`).
- `run.stop()` returns only when its request is in the log.
- A stream with `epochs=` is refused too if a shard has no batch in an epoch, or too few for one step.
- A gradient of a tensor subclass is refused, unless it is a DTensor or the result of a functional collective.
- `on_step` and an optimizer's hooks no longer run on a model that a resync has copied in part, unless the script passes `Run(partial_updates=True)`.
- A stream that keeps raising halts the run at once, and none of its batches is skipped.
- A new run gives its batches and shards other seeds, of which no two are alike in the 32 bits that CPUs' generators use. A run that was begun before keeps its seeds.
- A coordinator names its run in the answer to a greeting, and hosts shun a minority of coordinators that have another.
- With no live host, `stop --wait` and `checkpoint save --durable` look at the store themselves, and exit 1 if its newest checkpoint is not there.
- A value outside the state that changes, and that training may read, is refused unless `spareline.host_local` names it. Spareline no longer sets a script's values back.
- An unsharded script of several groups that reads the world size, and never calls `data_parallel_size()`, is refused by the check `world-size`.
- `zero_grad(set_to_none=False)` is refused where the optimizer's state cannot tell which zeros to keep.
- An entry of `state` with a `step()` method that is not recognized as a scheduler is refused unless `schedulers=` is given.
- A loop is refused if it counts in a variable towards `run.stop()`, keeps a statistic of its first batch, or begins at some step to advance an iterator. `host_local` allows each.
- Only changed code ends a halt, and only one that blamed the script. Other arguments do not, and a changed TOML or YAML file reopens a finished run only for more steps.
- The Slurm script takes `--resume` after the run's folder, and calls `spareline resume --if-stopped --before-this-job`, which lets a later stop stand. It then sets `SPARELINE_ANNOUNCED`, so that its launchers do too.
- A launcher's hosts are refused if the script has been edited since they began to train, also if none of them lives. The launcher keeps starting them, and keeps `MACHINE.script` among its logs.
- An update is refused if it adds a hook to a parameter or an optimizer, or changes a list or dict of a library's module that `state` lacks (`model-changes`). An optimizer's own numbers are compared in every step, also in its helper objects (`optimizer-tensors`).
- Shards note which tensors share memory, and which frozen parameters have new `data`. A gradient's flags say whether its pass has assigned to a buffer. Earlier shards and sums load as before.
- The log records an exception that stands at a run's end, so every launcher exits 1 for it and the same command runs the code after the loop again. `spareline launch` does not pass SIGTERM on to that code.
- Hosts report the loss of each pass, so a step is not skipped for a loss that only one machine gets.
- A drained host that the quorum needs stays through a pause or a hold. A drain that needs its group out now pauses a run at its quorum.
- Hosts, launchers and commands find a coordinator that has moved through the other coordinators.
- A host that was forced out stays while it has a needed shard of the checkpoint that is being loaded. A stop's last save goes ahead of other copies.
- After `accept-loss`, `checkpoint list` shows only the checkpoints that have been found since. That command takes two round trips.
- A stop that is given while a job starts also stands if the coordinators restart. They keep `first-term` in their folders, and the Slurm script passes `resume --coordinators-in`.
- A group that returns gets as long for its last sum as the run's steps show that the links need. A bad port is blamed on its machine also if that holds most of a lane.
- After a blackout, a new leader waits about 4 s, not 1 s, for hosts that it has not heard from before it restores. A restore also waits for a copy of the state that is arriving.
- Ranks that update together wait for one whose state is still arriving, and forked loaders no longer need `/proc`.
- A stop or a hold that is given while a job starts also stands under `--resume`, `--rewind-to` and `--new-settings`. `spareline resume --before-this-job` no longer needs `--if-stopped`.
- A command or a launcher is refused if its file has no `run_id` and another seed or store than the run, or is in a copy of a run's folder that has never been started.
- A coordinator whose folder was copied or restored to the same path on another machine refuses a store that is elsewhere, until `place.json` is removed.
- With no live host, or after a change of leader, `stop --wait` and `checkpoint save --durable` exit 1 if they cannot open the store.
- `spareline run`, `spareline launch` and the Slurm script look at the store themselves if no host may have done so for the run's end, and exit 1 if its last checkpoint is not there.
- `rewind --unverified` refuses a stop's checkpoint that has only one copy.
- A run keeps the origin that it had at `init`, also if its coordinators are restarted with other flags before their first election.
- In a run from the store, an endless stream goes on after the earlier run's samples, or is refused if it would repeat them and cannot (`new-samples`). A `DataLoader` over the same dataset and the same batch function go on too, and `batch_id.batch` with them. In another shape or after a resize, the samples that absent groups had left come first. A function that samples by `run.current_step` is refused, as is one that would pass over samples, and a loop's body that samples by the step (`step-samples`). Other data gets a warning. Manifests count skipped batches and those used between resizes, and earlier ones load as before.
- A pipeline's run from the store is refused if no stage has one of the checkpoint's buffers, frozen parameters or tensors in `state`.
- Under Lightning, the next main process removes a checkpoint whose removal a kill has cut off.
- A torchtitan run refuses to replace an export that is not marked as its own. It also refuses overrides that it would not call, four settings of the checkpointer, and an auxiliary loss with a loader that may mask, all before the first step.
