# What was open at fcbdf770

The known issues of that commit, with their ids, seeds and test runs. [The manual](../../docs/KNOWN-ISSUES.md) has today's list, for users.

## Open bugs

They are listed worst first. `git grep` the ids of a row to find its tests, which are expected to fail. Most are in
`python/tests/test_open_bugs.py` and `testing/sim/tests/open_bugs.rs`. [The journal](../../journal/bugs/README.md) has what was tried for each, and the bugs that are fixed.

No known bug gives a wrong result or loses work. [GUARANTEES.md](../../docs/GUARANTEES.md#what-is-not-caught) says what no check can catch.

### A run or a group that does not recover

| Id | What happens |
|---|---|
| checks-a2 | A batch that ends its process or overruns `late_max_s` is never [skipped](../../docs/BAD-DATA.md#batches-that-end-their-process), and keeps its group out, if the run goes on and no spare or older group is on other machines. Add a spare, or repair the sample. |
| promises-10 | A bare majority of the coordinators does not resume after one of them has restarted. It cannot tell whether its disk is old, and waits for another coordinator. [No safe fix exists](../../journal/bugs/a-bare-majority-does-not-resume.md). Run five. |
| stalls2-d5 | A group that is cut off from all other hosts while it trains alone, or in the half second before the other group is evicted, [goes on alone](../../journal/bugs/a-cut-off-group-outlasts-a-late-one.md). Until the cut heals, no group can join it, no checkpoint completes, and the hosts that try to join are blamed in turn. The status names the host, but may not if the cut goes only one way. A stop saves its state if it reaches the store, and the run can then start again without it. `min_groups = 2` prevents all this. |
| stops-g1 | If one host gets SIGTERM just after all others have died, as hosts do of that signal while they start, [it saves nothing](../../journal/bugs/a-lone-host-with-a-signal-saves-nothing.md), and its launcher waits until it is killed. The next start replays or redoes those steps. |
| stalls-e3 | [No group can join a lone one](../../journal/bugs/a-last-sum-takes-too-long-to-fetch.md) if a sum needs over 20 s more than a pass on the hosts' own connections, and no earlier exchange was as slow. Raise `late_max_s` to three times that. |

### One failure that costs over 30 s, a rollback or a healthy host

| Id | What happens |
|---|---|
| known-46 | If enough hosts for a quorum have restarted, a new leader may restore beside a live host that neither it nor they can reach for about 5 s. That looks the same as a blackout. Steps are replayed without need. No commit is lost. |
| checks-a1 | A group that returns has its own gradient [checked in a second pass](../../journal/bugs/a-return-is-a-pass-late.md) if a host of the step owes a check, as after a doubtful gradient was put off, if the quorum needs its batch, or if it fails its trial. With passes of over 30 s that step is over 30 s late, and with a third opinion, or if the only older group's gradient is [an outlier](../../journal/bugs/an-outlier-in-a-trial-takes-three-passes.md), so it is with passes of over 15 s. Such a check also repeats the exchange and the sync of the sum, so narrow links or [very slow disks](../../journal/bugs/a-return-waits-twice-for-a-slow-disk.md) bring that about with shorter passes. On such disks the sum of any redone round also [waits behind the first](../../journal/bugs/a-sum-queues-behind-a-redone-rounds.md), and behind those that a disk has yet to catch up with, as may the sum of the step after it. A sample, or the check of a loss spike, makes its step late by a pass and a sync, which may also be over 30 s. |
| owed-g1 | A main group that dies before it has reported the end of its work on a step costs two more passes, since [that work is repeated](../../docs/PYTORCH.md#logging-and-evaluation). With passes of 15 s or more, the next step is then over 30 s late. |
| lateness-g1 | For some steps after a long batch, the deadlines are longer, so a hang then holds up the run for as long as that batch did. An outage of the data that begins during a long batch can count failures against sound hosts. |
| seeds-f2 | If every exchange goes on for over 10 s after the last pass, [a group's return](../../journal/bugs/a-return-over-a-slow-link-is-late.md) can make a step over 30 s late. A lone group takes up to three exchanges for each step until the other is back. No commit is lost. |
| reader-e4 | If steps take 10 s or more, the first step of a drained host's replacement is a trial. With shorter ones it may need so long for its last sum that no time is left for its check. Either way [that step goes on without its group](../../journal/bugs/a-drain-keeps-a-group-out-of-a-step.md). The group keeps its batch, and is back in the next step. No commit is lost. |
| known-16 | Under Hugging Face and Lightning, a hang of the main group in a save, in a logger or in a hook that follows an evaluation holds all groups for `user_code_s`, 30 minutes. Two processes would otherwise write the same files. So does a hang in [some evaluations](../../docs/TRAINERS.md#an-evaluation-that-hangs), such as that of the last step, or a repeat. |
| saves-f2 | A process that wakes after it was left behind [may begin a pass that was called off](../../journal/bugs/a-trainers-evaluation-holds-all-groups.md). If that is long, it is blamed a second time, and a spare may get its slot. No commit is lost. |
| known-41 | Among 48 groups, a dead path between GPUs on which a connect hangs can stall the run for a few seconds over 30 s, if a healthy connect needs over 3.5 s. The probe begins only when a new communicator has had twice that time, up to 8 s. |
| known-44 | On GPUs a healthy host may be blamed for a dead NIC if there is no witness, or if the network connects only some pairs. [The details](#gpus) are below. |
| soaks-f3 | If a GPU's NIC is dead during the set-up of a group with tensor parallelism, [a healthy mate may lose its slot first](../../journal/bugs/a-dead-nic-in-the-set-up-costs-a-mate.md). That happened in both of two runs on the fake GPU, under load, and the cause is not proven. |

### A correct script that is refused

| Id | What happens |
|---|---|
| newhosts-e2 | In a `for` loop over `run.batches`, a `loss` that only an inner loop assigns [must not reach training](../../journal/bugs/an-accumulated-loss-is-refused.md), as in `if loss > 100: model.zero_grad()`. It may go into logs, assertions, an `if` that only logs or raises, and the figures of `run.step`. Set it before the inner loop, or use `run.train`. |
| clip-f7 | A loop that leaves out `backward()` for a batch whose loss is not finite [is refused](../../journal/bugs/a-loop-that-skips-its-first-batch-is-refused.md) with "no parameter has a gradient" if that is the batch of its warm-up. Nothing has committed then. Always call `backward()`: Spareline [skips such batches](../../docs/BAD-DATA.md) itself. |
| sizes-g1 | An edit of a schedule of batch sizes that was made in time can halt a restore from an older checkpoint, as after a rewind. So can a second size for one dataset that first appears in a later batch. `skip_checks("batch-size")` goes on. |

### Space that is not freed

| Id | What happens |
|---|---|
| soaks-f9 | If a loader uses `forkserver`, a host that is killed [leaves the fork server and its workers running](../../journal/bugs/a-killed-host-leaves-its-fork-server.md), as plain PyTorch does. Spareline's launcher kills them with the host's process group. Without it they keep their memory. Training is not affected. |

### Tests

| Id | What happens |
|---|---|
| known-51 | [A hang](../../journal/the-cost-of-a-step.md) in `test_faults.py` was never traced, and its logs are gone. No test shows it. |
| seeds-f6 | The simulator demands that a stop's second copy goes to a host whenever one is healthy. On links of 1 or 2 Mbit/s that copy can time out, and the store is then the second node, [as documented](../../docs/CHECKPOINTS.md#commands). [Seeds 80285977 and 70161460](../../journal/seeds-after-the-fixes.md#a-second-reading) failed so. No test shows it. |
| seeds-f7 | The simulator's limit for a recovery counts no syncs of stored sums, so a long replay on slow disks can exceed it although it gets on steadily. [Seed 70119854](../../journal/seeds-after-the-fixes.md#a-second-reading) failed so. No test shows it. |
| seeds-f9 | The simulator asks only once for a rewind to a pinned checkpoint. On links of 1 Mbit/s its download can exceed [`shard_transfer_s`](../../docs/CONFIGURATION.md#runtimeouts), and the rewind is then refused, with nothing lost. [Seed 70231968](../../journal/seeds-after-the-fixes.md#the-last-three-seeds) failed so, and a second request succeeded. No test shows it. |

## Restores and stops

- If a blackout loses the last step's sum, that step is computed again. So a script that was edited meanwhile halts, or rolls that step back.
- If a stripe's host dies before the log lists the step's sum, and its partner has died too or is two steps behind, that step has no stored sum. The run warns and saves. A blackout before that save redoes every step from that one on.
- If two copies of a stored sum differ and the kernels are noisy, the status says to start the missing hosts, although none is missing. The run rolls that step back by itself.
- An export that is killed leaves a folder `unfinished-export-*`.
- One faulty machine can fail the comparison of a step that a replay computes again, and so halt the run.
- A change of leader, a second blackout or the load of a newer checkpoint begins the wait before a rollback anew. A sum that is damaged on every disk is retried for `sum_holder_s` first.
- A rollback pins the newest checkpoint that it abandons. If those disks never return, the pin stays until `checkpoint unpin`.
- Hosts that get SIGTERM over 8 s and a step after a majority of the coordinators leave without a save, and their launchers exit 1. The next start replays or redoes those steps.
- Checkpoints of commit 51cc3b88 list no skipped batches and no resizes. A run that continues from one by `--from-store` warns that it may repeat batches. Resume the old run for one step first.
- A run cannot continue from the store and take new hyperparameters in one command. Stop it, and pass `--new-settings`.

## Data and evaluations

- Under Hugging Face and Lightning the main group evaluates alone, where DDP splits the set. So an evaluation takes up to `groups` times as long.
- A stream takes an outage for a bad sample, and halts, if the run has one group or a cache serves two seconds of another shard. It waits if the error is of a connection or a disk, or has an HTTP status such as 503, which a loader's worker drops. A stream that hangs in an outage counts as a hung run.
- `late_max_s` does not grow with the step. With passes of 30 s, a batch of twice that length is skipped until you raise it.
- If the data's source returns between a group's try and another's check, that group is evicted once.
- An evaluation that always crashes its process ends three processes each time. The next commit waits for each repeat.
- A bit that flips in `grad` after the backward pass has written it commits if the script never reads that gradient and its bucket has yet to leave.
- On a GPU a check sums only every eighth tensor, so it often misses an error that keeps the gradient's norm, such as a wrong sign. [A fix](../../journal/declared-noise.md#which-comparison) waits for a test on a real GPU.

## Ported scripts

- Arithmetic on `WORLD_SIZE` is not seen inside a library, in a sharded script, or in one that calls `data_parallel_size()` elsewhere.
- Some correct scripts are refused until they call `skip_checks("collectives")`. One is a loop that sums its gradients by hand and
  divides them by a world size of 1 that it read earlier. Another raises in a warm-up pass that pretends to have more ranks,
  and has a `for` loop or raises on only some of its ranks.
- What training may read is [judged by names in the source](../../docs/ERRORS.md#values-outside-the-state). So a meter that is passed to a library with an unknown name is refused until `host_local` names it.
- A batch function's batch size is judged by the shapes of its first two batches, so [a new size that leaves either as it was](../../journal/bugs/a-changed-first-batch-keeps-hosts-out.md) is not refused.
  If either batch crashes or hangs the function, no host starts.
- With `MasterWeights`, an edit of the script's own gradient buffer is not detected. `MegatronRun` sees one after its schedule, unless it goes through `.data`.
- In a ported `pretrain()` script, the options of Megatron's own loop have no effect. The example refuses five of them.
- Optimizers with state that is no parameter's, such as timm's Kron and Lookahead, are refused.

## State that Spareline does not see

- [Some changes](../../docs/GUARANTEES.md#what-a-script-must-do) are not seen at all.
- The watching of variables has run on Python 3.11 to 3.13, and not on 3.14. Of [sixteen outside ports](../../journal/the-ports-again.md), one needs `host_local` for a cache, and none needs `skip_checks`. None of them is sharded or has run on a GPU.
- An evaluation that swaps other weights into the model spoils a save or a resync that reads them meanwhile. Those are repeated, and the warning does not name the cause.
- After the warm-up, the refusal of a write through `.data` lists the first five such writes in the script's source, and cannot say which it was.

## Launching, and errors

- With 48 groups of 512 and steps of 1.2 s, the commit after a checkpoint once took over 0.6 s to reach some hosts. The cause is not known.
- The leader still reads a vote from each rank in each step, and a new leader a hello from each host. A step with a check or a late group makes every host send it a report.
- Behind a lead, a late host is noticed up to a heartbeat and a poll later. If a lead stops receiving just before a step ends, the hosts behind it are blamed once for silence.
- Groups of one host have no relays, so a few hundred of them can fill a leader's machine that has one core.
- The Helm chart's PodMonitor gives Prometheus the operator's key. A pod whose volume is on a dead node's own disk stays pending until its claim is deleted.
- Errors of a device are told from the script's by their class and their text.
- A bug in an evaluation that goes by the clock halts the run only at the third, unless it has a `run.evaluating()` block to itself.

## GPUs

Commit 51cc3b88 has run on one H200 with PyTorch 2.11. All ranks shared that GPU, and used the real NCCL over sockets. Through kills, pauses, a lost lane, rewinds and upgrades,
unsharded and under FSDP2, its 358 steps and every export equalled a plain replay bit for bit. [A later commit](../../journal/the-fixes-on-a-real-gpu.md) has passed the cases and the audit there too. The fixes after that one have run only on the model, and two of them add work to every step: the checks of [gradient edits](../../docs/PYTORCH.md#editing-gradients) and of writes into batches. No commit has run on two GPUs, NVLink or RDMA.
The defects below were found on a model of CUDA and NCCL.

- After the participants have changed, NCCL connects each pair of a lane in the first exchange, for which the run waits.
  [We know no safe way](../../journal/what-the-gpu-paths-still-cost.md#the-wait-for-the-connections) to do that in the background.
- If slow peers or disks hold the last three sums, a host pins memory for a fourth in the middle of an exchange.
- A dead path between groups costs a redone round and a probe. With three groups that takes 15 to 20 s on the model. The probe
  alone has run among 48, and took [5 to 8 s longer](../../journal/finding-a-dead-path.md#many-hosts) than among eight, which leaves little of the 30 s of one failure.
  If a connect hangs on that path, [the parts add up to 28 s](../../journal/bugs/a-dead-path-stalls-the-run-for-over-30-s.md), and to more if a healthy connect needs over 2.5 s.
- PyTorch 2.16 often logs a harmless stack trace from `finalize` when a revoked communicator is freed.

Inside a group:

- Every NCCL collective starts a thread, because only a non-blocking communicator [can be revoked safely](../../journal/what-the-gpu-paths-still-cost.md#the-thread-for-each-collective).
  Its cost on a GPU is unmeasured.
- Each launch and each wait records two events, for the failure detector. That cost is unmeasured on a GPU too.
- In a lane or a group of two, a dead NIC is told from its healthy peer only if an idle host on another machine can be a witness.
  A sharded model's spare is one only if it has chosen its GPU by the time of `init_process_group`.
- A probe tries all pairs of each process group, which is more than NCCL's rings use, and if those work, all other pairs. A network
  that connects only some of them may get a healthy host replaced. No probe has run among more than 48 hosts.

When a group returns:

- The other groups wait for a transfer: for the copy, and before it for up to 8 s while NCCL connects each
  pair of the new communicator. They do not wait for that communicator to start.
- Nothing predicts that a transfer will be too slow. The first two returns under each leader, and then one an hour, stall
  the run for `transfer_s` or a step before the group resyncs in chunks. `resync_mbit` avoids that.
- Without a transfer, state and sums come over TCP, and the run waits while the group fetches its last sum. That wait
  also follows the return of a group whose hosts have all kept up, and the swap of a drained or a slow host.
- With only one participant, the resync [comes first](../../docs/PYTORCH.md#when-a-group-returns). That participant then waits for the rendezvous, for up to
  `late_max_s`, and a longer one forces a second resync.
- If a stream's resume point is over 8 MB, its group waits for `transfer_connect_s` and then resyncs in chunks.
- A group's healthy ranks fetch sums over TCP while they wait, although the transfer will overwrite their state.

## Placement

- The size of a machine block comes from the configuration or the launchers, and is not compared with the script's mesh.
  Only consecutive ranks can be kept together, and their order within the machine need not follow `LOCAL_RANK`.
- If one process of a machine block dies, the block moves at once, although a restart might bring that process back sooner.
- A spare's speed is unknown until it has worked, so each slow machine is tried, and tried again at doubling intervals.
  A host that is late for the first two times may be hung, so its group is evicted even if that leaves only the quorum.
- A group whose ranks must warm up together cannot prepare a replacement. With only one group above the quorum,
  its slow host therefore stays, even if a spare is faster.
- A slowdown that all share can still evict groups if it makes some passes over 10 s later than others, or four times their limit.
- A PyTorch host with a slow link is not evicted: a collective ends late on all of its hosts, and does not say whom it waited for.
  `link_mbit` does not cap PyTorch's gradients.

## Missed targets

| Target | The latest figure |
|---|---|
| A step within 1.015 of plain PyTorch's, and within 1.05 where the link is the limit | [Missed in every shape but `accumulated`](../../docs/BENCHMARKS.md#against-plain-pytorch) |
| 10 ms of the host's time beyond plain PyTorch's, with 1,134 tensors | Up to 26 ms between passes on a model of a GPU, and 70 to 200 ms inside them |
| Half of torchft's loss under a kill in every 20 steps | [1.5 to 2 times its loss](../../docs/BENCHMARKS.md#against-plain-pytorch) |
| Two gradients of extra memory | [2.2 to 2.6](../../docs/BENCHMARKS.md#against-plain-pytorch) on a CPU: two sums, and scratch memory for two slices |
| 98.7% of plain PyTorch's throughput at 48 groups of 512 | [Projected](../../docs/BENCHMARKS.md#a-projection): 96.6% |
| `main.toml` no worse than at e478ea6 | 95.7% against 96.3% in the medians of three runs. The ranges overlap, and in each pair the run whose VM waited more for its CPUs was the slower. Later runs gave 96.5 to 96.8%, which is [0.2 points less](../../journal/what-the-fixes-cost.md) than before the fixes. |
| A commit reaches 48 groups of 512 within 25 ms at p99 | [Now](../../journal/hosts-take-turns.md#a-commit) 149 ms, and 74 ms in the median, with 461 stub hosts on each core. With a relay on each machine, on one VM: 374 ms. |
| Ten times the groups of 512 | With scripted hosts and no sockets, on a busy machine, [a launch takes 52 to 69 s](../../journal/shards-not-hosts.md) where 30 are wanted. A restore after a blackout had not ended after 72 s. |
| A leader on 0.15 cores, with no event over 50 ms | With scripted hosts, on a busy machine: 0.21 cores and 143 ms at 48 groups of 512, and 0.31 cores and 593 ms at 64 groups of 2,048. |
| A resync at 70% of the speed of a TCP copy | 59% |
| A restore at 70% of the disk's speed | Met on a disk of 1.4 GB/s, and 39 to 45% on one of over 4 GB/s |
| A restore within 5 minutes at 48 groups of 512 | Projected: 4 minutes from the disks, and 10 from the store alone |
| The planner within 2 points of a drill | [15 of 16 drills](../earlier-benchmarks.md#the-planner-against-drills); the other was 3 points lower, for no known reason |
| Fewer lines of product than the 55,400 at e478ea6 | About 95,400, by `experiments/count-lines.sh` |

## Not tested

- The half-hour soak and [thirteen scenarios](../../journal/the-audit-before-the-release.md#the-scenarios) ran before [the fixes](../../journal/bugs/README.md). `steady.toml` has not run on this version, and `main.toml` not in turns with e478ea6.
- The simulator has passed 20,000 seeds of this version. Earlier campaigns had a few failures that no fix has explained: a hung rank of a sharded main group kept its slot for `user_code_s`, and a healthy host was blamed for lateness. In one earlier seed, 15847, a stop left a second copy to the store.
- No trainer but Hugging Face and Lightning has been through a rollback, and no rollback has run with relays. The default `tolerance` rests on noise that [a CPU has imitated](../../journal/declared-noise.md), of which the worst was 3%.
- `make test` has not run as a whole on a small machine, or for a user who is not root.
- The launch of 27,648 hosts within 250 ms across machines has not been repeated since hosts [back off after a timeout](../../journal/bugs/a-large-launch-fills-the-network.md).
- Only stub hosts have run in groups of 512, without TLS or a store. No run has had more than 211 machines, or PyTorch on more than 47.
- The Dockerfile has never been built. The Helm chart and the Slurm script have run only on one machine, without GPUs.
- On Debian's Slurm 22.05, the test of a job that survives faults fails if the node that it sets down is n4. Slurm then leaves the next job pending, and the cause is not known. CI has no Slurm.
- The integrations of Hugging Face and Lightning have not run with tensor parallelism or a logging service. torchtitan has run
  only its debug models of Llama 3 and DeepSeek-V3, without quantization or compiled regions.
- PyTorch 2.12 to 2.15 are accepted, and have never been run. torchtitan, and the tests marked `NEEDS_NEW_TORCH`, have run only on 2.16.
- On 2.11 and the fake GPU, 195 tests have passed. Another 30 failed on a mistake in a stub, and have since passed only on 2.16.
- `make test-fakegpu-full` has not passed as a whole. On an overloaded machine [75 of its 90 cases passed](../../journal/what-the-gpu-paths-still-cost.md#the-last-run-of-the-matrix-and-the-soaks), 6 failed and 9 did not end.
  Since the fixes, [15 of its 96 cases have run](../../journal/what-the-gpu-paths-still-cost.md#after-the-fixes), and [later four](../../journal/what-the-gpu-paths-still-cost.md#the-last-soaks). Two of those runs did not start within their limit, and one showed soaks-f3. No case with tensor parallelism that only this target runs has passed since.
- Of the ten soaks in `make test-fakegpu-soak`, two have passed since the fixes. [A third](../../journal/what-the-gpu-paths-still-cost.md#the-last-soaks), with tensor parallelism, leaked nothing in its 100 faults, but its weights were not compared. No soak has run with the test's last change, from the least of 20 notes to the third least.
- The model check of the rejoin gate shares only its count with the real code, and covers two restarts of five coordinators.
- No outside check has lost a sum that trails its commit, since a kill leaves it in the page cache. The simulator and tests with hung disks have. The promise check runs only the ordered exchange.
- Megatron has run only on the fake GPU, without Transformer Engine, sequence or context parallelism. Its step has not been timed.
- The outside audit has not covered the store's fsync or a real S3 service. Its PyTorch runs have no streams, bad batches or new settings.
- Of 1,536 [mutants](../../journal/two-million-seeds-and-the-mutants.md#the-mutants) of checkpointing, changes of plan and stored
  sums, 191 pass the unit tests and the simulator. By our reading, they change only timing, text, or a choice among valid ones.
