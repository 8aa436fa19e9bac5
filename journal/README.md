# Journal

Each file here records one decision that shaped Spareline: the problem, the options with their numbers, the choice, and the guesses that turned out wrong.
Read [How it works](../docs/HOW-IT-WORKS.md) first, and then the twenty decisions below. [The full index](#all-entries) is for looking things up.

An entry describes the code and the figures as they were when it was written. [BENCHMARKS.md](../docs/BENCHMARKS.md) has the current figures. Older entries use words that the code has since replaced, and [one entry](names-and-layout.md) translates them.

## The twenty decisions that matter most

### Committing a step

1. [The script only computes gradients.](the-loop-pulls.md) Spareline hands out the batches and calls the optimizer, so that a worker can also wait as a spare, or apply a step that it did not compute.
2. [Gradients are added in a fixed order.](direct-or-chain.md) That gives the same bits on any network, but rules out the usual ring all-reduce.
3. [The coordinators use a Raft library that does no I/O](raft-library.md), so that a simulator can run the real code.
4. [A restarted coordinator does not trust its own disk.](counting-disks.md) It votes only once enough others have answered, which is why a cluster should run five.
5. [A missing group makes the global batch smaller, unless you ask for a constant one.](a-constant-global-batch.md) The other groups then compute its share.

### Handling a fault

6. [One detector decides which worker has failed](one-failure-detector.md), from what each worker says it is doing.
7. [A slow machine is replaced once waiting has cost as much as replacing it.](the-rule-of-cost.md) Fixed thresholds erred on both sides.
8. [A suspect batch is computed again on another machine.](try-it-elsewhere.md) That tells bad data from a bad GPU.
9. [One rank of a sharded group can be replaced alone](replacing-a-rank.md), because the script's process groups are proxies that can reconnect.
10. [Large runs on GPUs use PyTorch's own process groups instead.](native-process-groups.md) That allows DeepEP and collectives in CUDA graphs, but a fault then restarts the whole group.
11. [A returning group gets the state in one transfer over NCCL](rejoining-in-one-round.md), after it has warmed up.

### Restarting the whole run

12. [Workers store each step's reduced gradient](stored-sums.md), so that a restore needs neither a forward pass nor deterministic kernels.
13. [A step that cannot be replayed exactly is rolled back](rolling-back.md), and its batches are trained again. Before, the run halted.
14. [Only retention deletes a checkpoint.](only-retention-deletes.md) Other rules that looked safe had deleted pinned ones.

### Running other people's scripts

15. [A script gets plain PyTorch's result, or it is refused.](plain-pytorch-or-refused.md) Checksums cannot catch a mistake that every worker makes alike.
16. [No process calls `on_step` again for a lost main group.](deputies.md) Two other groups wait inside their own call, because undoing a first call took guesses.

### Growing large

17. [Workers vote in sections](a-section-votes-once.md), so that the leading coordinator handles far fewer messages than there are workers.
18. [Each pod or site adds up its own gradients first](adding-up-zone-by-zone.md), so that only a partial sum crosses its uplink.

### Knowing that it works

19. [A deterministic simulator runs the real coordinators and workers](simulation.md), and a seed replays any failure.
20. [The checker of a run shares no code with Spareline](independent-checker.md), so it cannot repeat Spareline's mistakes.

To see where a step's time goes, read [the last table](the-last-table.md). To see what a large run would gain, read [an honest projection](an-honest-projection.md).

## All entries

| | |
|---|---|
| **Where the time goes** | |
| [The first table](the-first-table.md) | 48 groups on separate machines, beside plain PyTorch and the limit. |
| [The second table](the-second-table.md) | The same after the first speed work, and between two sites. |
| [The third table](the-third-table.md) | The same with sparse stages and one warm-up pass, and at 192 groups. |
| [The fourth table](the-fourth-table.md) | The same beside the commit before it, and at 480 groups. |
| [The last table](the-last-table.md) | 48 and 480 groups through a kill, a slow machine, the loss of a quarter and a power cut. |
| [Times in every vote](times-in-every-vote.md) | How the leader learns which machine delayed a commit, and in which phase. |
| [Checksums by the bucket](checksums-by-the-bucket.md) | The check for edited gradients leaves the micro-batches. |
| [Whichever disk is faster](whichever-disk-is-faster.md) | A commit takes the first copy of the gradient log. |
| [One copy before the commit](one-copy-before-the-commit.md) | Each of two disks writes another half first. |
| [A ring of files](a-ring-of-files.md) | The gradient log writes over the files of old steps, and why stale data never passes for new. |
| [One sync for a commit](one-sync-for-a-commit.md) | A coordinator syncs a redo file once before it answers, and workers avoid full garbage collections. |
| [Adding up zone by zone](adding-up-zone-by-zone.md) | An exchange in stages, for pods and sites. |
| [A worker talks only with its partners](only-partners.md) | A large run adds up in teams, so a worker connects to a few dozen others at most. |
| [A constant batch in zones](a-constant-batch-in-zones.md) | Blocks of consecutive batches are added first, and start in one zone. |
| [Stages side by side](stages-side-by-side.md) | One launch on NCCL carries a stage of each of several slices, so all links work at once. |
| [Hops after the last pass](hops-after-the-last-pass.md) | Over Gloo the exchange's tail crosses the network five times, and not twelve. |
| [A group in one zone](a-group-in-one-zone.md) | Each group is formed inside one pod, and borrowed ranks go back. |
| [Survivors keep their connections](survivors-keep-their-connections.md) | A fault needs no new communicator if no gradient was on its way. |
| [Connecting beside the pass](connecting-beside-the-pass.md) | NCCL connects a returning group one way in each of two rounds, while the others train. |
| [A connect is progress](a-connect-is-progress.md) | Why one kill stopped 192 groups. |
| [Native process groups](native-process-groups.md) | PyTorch's own collectives, at the price of restarting a broken group. |
| [CUDA graphs and fast kernels](graphs-and-fast-kernels.md) | Graphs of a whole pass, hangs inside libraries, and a next process that has already imported PyTorch. |
| [The default process groups](the-default-process-groups.md) | Which runs get native groups, where a restart spends its time, and waits that follow from measurements. |
| [One warm-up pass](one-warm-up-pass.md) | Each check of a script runs once for the job, and not in every process. |
| [Checks beside the repeat](checks-beside-the-repeat.md) | Why every group of a launch still repeats its pass, and why a storm of kills costs two batches for each. |
| [A faster replay](a-faster-replay.md) | Stored gradients are fetched ahead, and gathered over NCCL. |
| [Replayed steps that share a round](steps-that-share-a-round.md) | Why the log was not what made a replay slow, and what kills, resyncs and restores cost now. |
| [A replay along trees](a-replay-along-trees.md) | Why a replay of 480 groups was slow and evicted healthy workers, and why a replayed step keeps its main group. |
| [Pacing a return](pacing-a-return.md) | The run slows down for a group that could never catch up. |
| [Restarting a sick process](restarting-a-sick-process.md) | A new process comes before any blame. |
| **The step** | |
| [Direct exchange, or a chain](direct-or-chain.md) | Four ways to add gradients, from 8 to 480 groups. |
| [One failure detector](one-failure-detector.md) | Hosts say what they are doing, and one rule replaces five. |
| [The batch or the machine](try-it-elsewhere.md) | One rule for bad batches and wrong gradients, and what it catches. |
| [A hung data loader](a-hung-data-loader.md) | The other groups go on, and the host keeps its batch. |
| [How long to wait for a host](how-long-to-wait.md) | Quick eviction against false eviction. |
| [Slow machines are remembered](slow-machines.md) | An eviction for slowness must gain something, and leave room for a real fault. |
| [Waiting for a silent worker](waiting-for-a-silent-worker.md) | The leader waits for as long as would have cost least over the latest silences. |
| [The rule of cost](the-rule-of-cost.md) | A late group or a slow machine is kept until waiting has cost as much as replacing it. |
| [Ranks that share a machine are placed as one host](machine-blocks.md) | One more level of placement, without a second set of rules. |
| [Hosts outside the roster pull committed sums](followers-pull-sums.md) | Why one fault moves one slice. |
| [Sharing a link](sharing-a-link.md) | Gradients, followers and resyncs on one wire. |
| [A host's memory](host-memory.md) | Where the budget of four gradients went. |
| [One rule for a lane's last copy](the-last-copy.md) | Four guards became one, once spares could lend. |
| [Check, then commit](check-then-commit.md) | Drains, new settings and rewinds that are true once they succeed. |
| [Attacking the new rules](attacking-the-new-rules.md) | Commands that exited 0 and were not true, found by reading. |
| [A host made of components](a-host-made-of-components.md) | From 44 fields to 14, with the simulator's traces as the proof. |
| [Borrow spares by default](spare-policy.md) | What decides six weeks. |
| [What the planner lacked](what-the-planner-lacked.md) | Why it was up to 8 points off a drill. |
| [The planner answers the user's question](the-share-of-plain.md) | From 99.93% to the share of plain PyTorch, with a range. |
| [An honest projection](an-honest-projection.md) | The planner now counts pods and slow machines, and compares with the best rival. |
| [The goodput since the first step](goodput-since-the-first-step.md) | Lost time is counted across restarts, and a stopped run's folder can be read. |
| [Noise is declared](declared-noise.md) | Why the run learns no noise, which comparison healthy kernels pass, and what none can decide. |
| [Long batches](long-batches.md) | A trial on another batch tells a slow machine from a long batch. |
| [An outage of the data](an-outage-of-the-data.md) | Where an error strikes, and not its class, tells a source from a sample. |
| [What follows a step is owed](what-follows-a-step-is-owed.md) | No step commits until a group has evaluated and saved the one before, and why not exactly once. |
| [Deputies wait in `on_step`](deputies.md) | Two groups wait inside the hook, so that no process has to call it again. |
| [A leader made of parts](a-leader-made-of-parts.md) | From 44 fields to 12, and a summary for each group, with equal traces as the proof. |
| **A cheaper step** | |
| [A step's overhead, derived from its sizes](a-step-derived-from-its-sizes.md) | What the planner's constants and the old benchmarks hid. |
| [A pass that must double](a-pass-that-must-double.md) | One test for scripts that cannot be balanced, and how Lightning and Megatron share micro-batches. |
| [Sums behind the commit](sums-behind-the-commit.md) | A commit waits for the sum of the step before. The three modes side by side. |
| [One pass for each bucket](one-pass-for-each-bucket.md) | Native passes, a GPU's counts, and why CPUs get no transport of their own. |
| [Python while the GPU idles](python-while-the-gpu-idles.md) | A step's Python by phase, what was cut, and why a host still pins three gradients. |
| [What a GPU still waits for](what-a-gpu-still-waits-for.md) | That Python measured again, six options that gain nothing, and the planner's new inputs. |
| [Fused kernels](fused-kernels.md) | Each pass over a GPU's memory in a step, and the kernels that would halve them. |
| [What the checks of a script cost](what-the-checks-cost.md) | A gradient is read only once the script holds it. |
| [An update in the cache](an-update-in-the-cache.md) | The prepared update, and why the digest before it stays. |
| [A step in one pass](a-step-in-one-pass.md) | A native Adam with PyTorch's bits, and sums past the page cache. |
| [The tail of the exchange](the-tail-of-the-exchange.md) | What followed the backward pass, and the host's time on a GPU. |
| [What a fault costs](what-a-fault-costs.md) | Each part of an eviction and of a return, against its floor. |
| [Returns beside the pass](returns-beside-the-pass.md) | Trials at every return, the step's budget, heavy tails, and what stays over 30 s. |
| [What the drills lose](what-the-drills-lose.md) | Every point of two drills, and which fixes had cost them. |
| [Sharing an evaluation](sharing-an-evaluation.md) | The leader deals out the parts and adds them up. |
| [A global batch that faults do not change](a-constant-global-batch.md) | Whole batches or micro-batches for the groups that are present, and what each costs. |
| [A review of the faster step](a-review-of-the-faster-step.md) | Four bugs, and the scripts and flips that found none. |
| [A review of trailing sums](a-review-of-trailing-sums.md) | Faults between a commit and its sync, and the promise check. |
| [What the cheaper step gained](what-the-cheaper-step-gained.md) | Every run of fourteen shapes, before and after, and what is left. |
| **Sections** | |
| [Heartbeats end at the lead](heartbeats-end-at-the-lead.md) | Why the detector reads samples, and why a lead is a host without a deputy. |
| [A short commit](a-short-commit.md) | Lists that are sent once, and a commit in a few bytes. |
| [Checkpoints, launches and the status at 276,480 hosts](shards-not-hosts.md) | Few shards, no lists of all hosts, and snapshots on another thread. |
| [A section votes once](a-section-votes-once.md) | What the leader still does for each host, and a commit's time over TLS. |
| [A review of sections](a-review-of-sections.md) | Four faults in leads and short commits, and what held. |
| **Megatron and other layouts** | |
| [Megatron-Core, plain shards and master weights](megatron.md) | Masters as the model, flat ranges, and Megatron's names. |
| [An export that writes each byte once](exporting-in-place.md) | In parallel, in several files and in another type. |
| [Quantized state, and state of one rank](quantized-and-per-rank-state.md) | Float8 weights, 8-bit moments, and averages of shards. |
| [A variable that was set in the background](a-variable-set-in-the-background.md) | A rare crash at a host's first NCCL connection. |
| **The log** | |
| [The Raft library](raft-library.md) | One without I/O, so that it can be simulated. |
| [A run begins only when an operator says so](beginning-a-run.md) | `spareline init`, and the store's veto. |
| [A damaged log must not open as an older one](a-damaged-log.md) | Why every write is committed twice. |
| [Upgrading a stopped run](upgrading-a-stopped-run.md) | The run's state crosses a change of format, and its entries do not. |
| [Count disks, and let hosts only veto](counting-disks.md) | Raft on disks that forget, and its model check. |
| [Attacking the new gate and its vetoes](attacking-the-gate.md) | Two ways past the store's veto, and what held. |
| [The rejoin gate](rejoin-gate.md) | The first rule for such disks, which lost commits. |
| [A round in doubt is committed as it is](a-round-in-doubt.md) | The commit that an old disk forgot, and no host heard of. |
| [Hosts stay connected to every coordinator](standing-connections.md) | Failover without reconnects, and captains. |
| [One thread reads the sockets and decides](one-thread-decides.md) | The coordinator's runtime. |
| **Checkpoints** | |
| [One deadline for a stop](one-deadline-for-a-stop.md) | A pre-emption takes its waits from the time of the kill. |
| [A checkpoint from before the last check](a-checkpoint-from-before-the-last-check.md) | What is left to go back to when a sample catches a faulty GPU. |
| [Beginning at a loaded step](beginning-at-a-loaded-step.md) | Moving a run in from Megatron or a plain script. |
| [Moving a run in and out](moving-a-run.md) | A run in progress comes from torchtitan or Megatron, and can go back. |
| [The checkpoint storm](checkpoint-storm.md) | Everyone flushing at once, against pacing the store. |
| [What a save costs](what-a-save-costs.md) | A noisy benchmark, fresh memory, and why direct writes lost. |
| [Choosing a restore only when it is sure](choosing-a-restore.md) | Which checkpoint, and how long to wait for it. |
| [What may give up a checkpoint](absent-is-not-damaged.md) | An absent store, full disks, and a shard on a host that the log does not name. |
| [Rewinds, resizes and new settings](changing-a-run.md) | Each is a log entry, and a replay crosses it. |
| [A replayed step is an ordinary round](replay-is-a-round.md) | No second protocol. |
| [Only retention deletes, and a restore can change its mind](only-retention-deletes.md) | Labels in place of four deletions, no ceiling on a restore, and a rewind that is checked first. |
| [Replaying from stored sums](stored-sums.md) | A restore without deterministic kernels, and what a vote can afford to wait for. |
| [Rolling back what cannot be replayed](rolling-back.md) | Why a step is tried and not predicted, and what replaced `accept_divergence`. |
| [Narrow stores, wide stores and one large tensor](narrow-stores-and-large-tensors.md) | Limits that follow the bytes behind them. |
| [Keeping a machine out](keeping-a-machine-out.md) | Cordons, health checks, and how lateness and stacks are read. |
| [Rotating credentials](rotating-credentials.md) | Three stages, and when a node reads its files. |
| [Histories and stalls](histories-and-stalls.md) | Why the launcher copies the record, and why a full history ends. |
| [Three kinds of bucket](three-kinds-of-bucket.md) | One delete for each object, and what has run against which server. |
| [Pre-emption](pre-emption.md) | When a coordinator with a SIGTERM may go, and who keeps a stop's deadline. |
| [A run from the store continues](continuing-from-the-store.md) | Why the operator says whether it does, and what is refused. |
| [Loads that are not exact](loads-that-are-not-exact.md) | Naming such a `load_state_dict`, and ending a loop of failed loads. |
| **PyTorch** | |
| [The user's loop pulls batches](the-loop-pulls.md) | The five lines. |
| [Revoke a communicator, and free it later](revoking-communicators.md) | How NCCL calls end when a peer is lost, on two versions of PyTorch. |
| [Under other people's trainers](under-other-trainers.md) | Where a hook runs, and what a spare has missed. |
| [Plain PyTorch's result, or a refusal](plain-pytorch-or-refused.md) | Scripts that trained wrongly and exited with 0. |
| [Porting scripts that Spareline had never seen](porting-unseen-scripts.md) | Five silent differences, none of them in the exchange. |
| [Ten more ports, from the guides alone](ten-more-ports.md) | Six were right at once and two silently wrong; a fake process group, and the script's own variables. |
| [Finding hidden state by its effect](hidden-state.md) | The same batch twice, suspects that a pass can clear, and a write that is no flipped bit. |
| [Test a change before the next step, in any loop](before-each-step.md) | Variables of `for` loops and trainers, changes in place, and a warning for what no test settles. |
| [Which values a test may set back](what-may-be-set-back.md) | None that a pass reads and then changes, because those guard code that must run only once. |
| [Eight ports, with their own variables](eight-ports-and-their-variables.md) | All had the right weights at once; two needless warnings, and a counter that only a hook reads. |
| [The ports again, under the new rule](the-ports-again.md) | Two of sixteen need a line; a hook that remembered the warm-up, and a method that hid a value. |
| [A script that believes in DDP's world](the-scripts-world.md) | The true size before the loop, and two mistakes that show in extra warm-up passes. |
| [Stopping early](stopping-early.md) | A finish in place of a commit, and why `break` is refused. |
| [Seeking in a stream](streams.md) | Loader states as a checked cache that travels in the gradient. |
| [Changing a stream's data, batch and size](changing-a-streams-data-and-size.md) | Phases in the script give a stream a new mixture or batch size, and a resize deals its shards out anew. |
| [A broken crew finishes its pass on zeros](fsdp-on-zeros.md) | The first design for FSDP2, which gave wrong answers. |
| [torchtitan's trainer](torchtitan.md) | Groups in place of `dp_replicate`, and what comparing with plain torchtitan found. |
| [Statistics of the global batch](statistics-of-the-global-batch.md) | Expert loads for Qwen3 MoE and gpt-oss, a maximum for QK-clip, and Megatron's Muon. |
| [Replacing one rank](replacing-a-rank.md) | Real collectives in any layout, and set-up for a rank that comes late. |
| [Catching up when the optimizer communicates](updates-that-communicate.md) | How a group with a sharded Muon rejoins. |
| [Taking Spareline's work off a GPU's critical path](off-the-critical-path.md) | Copies as checked guesses, and one kernel; off until a GPU has run them. |
| [Crews that are slow to meet](crews-that-are-slow-to-meet.md) | Two livelocks that a fast process group hides. |
| [A hung loader and an abort at exit](a-fork-and-an-exit.md) | A mutex that workers inherit, and threads that wake during shutdown. |
| [Private names, patches, and the oldest PyTorch](what-we-ask-of-pytorch.md) | Which tricks could not go, and what 2.11 showed. |
| [The body gets a private batch](a-private-batch.md) | A storage's use count shows what the source keeps, and only that is copied. |
| [The body declares its changes of `grad`](declared-gradient-edits.md) | One block in place of enlarged passes. |
| [A batch size changes only by a schedule](a-schedule-of-batch-sizes.md) | Ramps in `indices`, and how any other change is caught. |
| [One flat loop](one-flat-loop.md) | Named stages in place of nested generators, and the checks behind one observer. |
| [Which part of which tensor a rank holds](layouts.md) | Each tensor has a `Layout`, so another way of sharding is one file. |
| [A Helm chart](a-helm-chart.md) | Why hosts stay a StatefulSet, when an ended run loses its pods, and how a run begins only once. |
| **Proof** | |
| [Cores for each test](cores-for-each-test.md) | One queue for all suites, in place of stages. |
| [A shorter CI](a-shorter-ci.md) | Fewer garbage collections at a start, and two cores for two workers. |
| [The count of CI](the-count-of-ci.md) | Where its core-seconds go, and why 20 minutes would need 75 cores. |
| [The simulator, and what it found](simulation.md) | Some fifty bugs, each with its seed. |
| [Random faults that reach the lost commits](random-faults.md) | A judge without excuses, shown on the old rule. |
| [A million seeds](a-million-seeds.md) | What the rarest failures were, and which of them were the checker's. |
| [The last step, a hang during a check, and eight seeds](the-last-step-and-eight-seeds.md) | A vote without a next step, two checkers, and observers that cannot end a coordinator. |
| [A checker with its own ledger](a-ledger-of-promises.md) | It demands back what was confirmed, and no longer asks the run what it owes. |
| [Two million seeds, and 1,536 mutants](two-million-seeds-and-the-mutants.md) | Fifteen rare bugs, and what the tests would not notice. |
| [The seeds that were left](the-seeds-that-were-left.md) | Four waits that ended while their work was getting on, and a write that came too late. |
| [The last stalls](the-last-stalls.md) | Groups that never came back, a budget for a step's extra passes, and two limits that the checker had wrong. |
| [A checker that shares nothing](independent-checker.md) | Judging a run's record. |
| [Striking at a moment](striking-at-a-moment.md) | Faults that land mid-commit. |
| [The independent audit](independent-audit.md) | Two thousand drills from outside. |
| [An audit of stored sums, rewinds, resizes and power loss](audit-of-changes-and-power-loss.md) | Confirmed commands, real power cuts, and a replaced coordinator that could not restart. |
| [Auditing PyTorch runs from outside](auditing-pytorch-from-outside.md) | An export of lost steps, a leader that ignored its operator, and nine planted bugs. |
| [The audit before the release](the-audit-before-the-release.md) | Two silent errors from a check of scripts, a starved group, and ten planted bugs. |
| [The first promise check](the-first-promise-check.md) | Each promise's verdict at 51cc3b88. |
| [The promise check of the new manual](the-promise-check-of-the-new-manual.md) | New promises and families, and a rollback that waited for nobody. |
| [The promise check after the first fixes](the-promise-check-after-the-first-fixes.md) | What is still broken, three new families, and a short run for CI. |
| [The second promise check](the-second-promise-check.md) | New processes that outvote an older one, a last host that cannot save, and a family of losses. |
| [The third promise check](the-third-promise-check.md) | The fixes to hangs and dead networks hold, two open bugs still show, and a halt came ten minutes late. |
| [The fourth promise check](the-fourth-promise-check.md) | Stops and restores hold, and every promise has now been exercised. It found three bugs, of which one is open. |
| [The fifth promise check](the-fifth-promise-check.md) | The last fixes hold. It found one missing pin, and four mistakes of the checker. |
| [The sixth promise check](the-sixth-promise-check.md) | The replay, swaps, zones and pre-emptions hold. A failing disk can cost a step's work, and the checkers had four mistakes. |
| [The cases again](the-cases-again.md) | The cases that first showed this round's bugs, run as a whole after the last fixes. None showed a regression. |
| [Separate machines](separate-machines.md) | What real networks and power cuts showed, and where a step goes on 211 machines. |
| [Tests that fit a laptop](tests-that-fit.md) | Half the build, and what crowding them found. |
| [A first reader](a-first-reader.md) | Where the overview and the code misled someone new. |
| [Checking the documents against the code](checking-the-documents.md) | Which claims were wrong, and why. |
| [Fewer settings, and an all-reduce that moves out](the-house-again.md) | What a review's deletions came to. |
| [The product grew, and little of it could go](the-product-grew.md) | Its lines before and after, and the words that got one meaning. |
| [The campaigns after the first fixes](the-campaigns-after-the-first-fixes.md) | The long checks on a hundred merged fixes, and what failed now and then. |
| [The campaigns after the second fixes](the-campaigns-after-the-second-fixes.md) | Four bugs, mostly with long steps, and a limit that leaves out the sync of a sum. |
| [What the fixes cost](what-the-fixes-cost.md) | Goodput under faults and the time of a step, before and after. |
| [Steps and recoveries, timed again](steps-and-recoveries-timed-again.md) | Five shapes, kills, pauses, a replay and a restart, against 8de7e19a. |
| [The last changes, timed](the-last-changes-timed.md) | Four shapes, a launch, a restart, a replay and a storm of kills, against ddc3bae7. |
| [Checking the security page](checking-the-security-page.md) | Roles, clocks, checksums and admitted weaknesses, tried on running nodes. |
| [The fixes on a real GPU](the-fixes-on-a-real-gpu.md) | Which cases, audits and tests have run there, and at which commit. |
| [Fresh seeds after the fixes](seeds-after-the-fixes.md) | Each campaign of the simulator, and the cause of each failure. |
| [Three limits that stay](limits-that-stay.md) | A stop without a launcher, a disk that stays full and a lone machine that crashes, and why no rule is right for each. |
| [Judging rollbacks and stored runs](judging-rollbacks.md) | What the outside judges accept, and how they were tested. |
| [What the five rules cost](what-the-five-rules-cost.md) | A step, drills and the leader before and after, and the promise check on fresh seeds. |
| [Checking a change in five minutes](checking-a-change.md) | One build for each profile, `make quick`, and stages side by side. |
| [One harness for the Python tests](one-harness-for-the-python-tests.md) | Where each old case of a bug went. |
| **Speed** | |
| [The baseline, and where the time went](baseline.md) | From the first whole version to this one. |
| [Buckets during the backward pass](buckets-during-backward.md) | Early buckets as checked guesses, over NCCL or Gloo. |
| [One order of launch](one-order-of-launch.md) | An exchange that cannot deadlock on NCCL, and blame when no group finishes. |
| [Blame inside a group](blame-inside-a-group.md) | Finding the slow, hung or cut-off GPU when all ranks look alike. |
| [Finding a dead path, whatever the size](finding-a-dead-path.md) | One communicator for most rounds, a witness for two hosts, and set-up. |
| [Two reductions](two-reductions.md) | The ordered exchange against the backend's own all-reduce. |
| [Without each synchronization](each-synchronization.md) | Which waits of the exchange a test holds, and why the others stay. |
| [Rejoining in one round](rejoining-in-one-round.md) | The state over NCCL after the warm-up, and why CPUs keep their chunks. |
| [The GPU paths together](the-gpu-paths-together.md) | What failed when they first ran as one, and a replay within the warm-up's memory. |
| [What the GPU paths still cost](what-the-gpu-paths-still-cost.md) | A stripe in place of the whole sum, why NCCL's thread and its connects stay, and a stall that was the DNS. |
| [Digests beside other work, and a step's memory](digests-and-memory.md) | Which checks may overlap, and where two more gradients went. |
| [Between two computes](between-two-computes.md) | A step's overhead, millisecond by millisecond. |
| [Where the stalls were](where-the-stalls-were.md) | A new leader had to learn its deadlines again, and two wrong guesses. |
| [Ten times Kestrel on the control plane](ten-times-kestrel.md) | 34,560 hosts at one door. |
| [The real shape: 48 groups of 512](the-real-shape.md) | How many hosts a relay should serve, a missed latency, and PyTorch on 47 machines. |
| [Hosts take turns to connect](hosts-take-turns.md) | Why a large launch got stuck, a cheaper commit, and two shapes that did badly. |
| [The store after an accepted loss](after-an-accepted-loss.md) | Which checkpoints are given up, and how their steps are saved again. |
| [How a job ends](how-a-job-ends.md) | One SIGTERM among dead hosts, and what a stop must wait for. |
| [The last step in a replay](the-last-step-in-a-replay.md) | What stands in for its digest, and a limit that deleted the sums that were needed first. |
| [Loading a checkpoint before it is chosen](a-head-start.md) | One pass over the disk, with every check kept. |
| [Resyncs and restores are bound by fresh memory](page-faults.md) | Page faults, not links. |
| [Measuring against plain PyTorch](measuring-against-plain-pytorch.md) | Capped links, strong rivals, and checked weights. |
| [The benchmarks of earlier versions](earlier-benchmarks.md) | Every run up to e478ea6, from 18 commits. |
| [The cost of a step](the-cost-of-a-step.md) | A fair benchmark, a tenth of the Python for each tensor, and the aims that we still miss. |
| [The passes over memory](the-passes-over-memory.md) | Why an update in parts lost, what a bucket costs, and what was wrong with the rivals under kills. |
| [Beside torchft](beside-torchft.md) | Where we win, and where we lose. |
| [The interfaces on an idle machine](the-interfaces-on-an-idle-machine.md) | Each against its plain form, Lightning without its hook, and why `link-bound` is no slower. |
| [One launcher, and whose fault an exception is](one-launcher.md) | The leader judges exceptions, and a spare starts over only if it has read its rank. |
