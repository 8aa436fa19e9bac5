# The benchmarks of earlier versions

2027-01-01

The page of benchmarks had grown to 4,950 words, with figures from 18 commits, and a reader could not tell which of them
described the present code. [That page](../docs/BENCHMARKS.md) now keeps the newest figure of each kind. This entry is
the page as it stood at e478ea6. Every figure is a measurement, and the commands are those of the commit that it names.

## Against plain PyTorch

[The method](../benchmarks/README.md): each host has its own network namespace and a capped link, and its layers
sleep as an accelerator computes. The machine was a VM with 32 AMD EPYC cores, ext4 and BBR, with PyTorch 2.16.0 and a
release build of 57f7452. *Earlier* is d66a074 with the then unfinished branch for stored sums, on a VM of the same kind.
Every run that is shown passed its check of the weights. A dagger marks runs that shared the machine with other benchmarks.

### A step without faults

    python benchmarks/capped_links/steps.py --steps 10 --turns 1

Spareline stores every sum and saves every 10 steps. **The target of 1.02 is missed in every shape.** Each row is one
pair of short runs, and the first two show how much equal runs differ.

| Groups, gradient of a host, compute, link | Plain | Spareline | Ratio | Earlier | Extra memory in gradients: allocated, resident |
|---|--:|--:|--:|--:|--:|
| 4, 64 MiB, 1.5 s, 2 Gbit/s | 1,609 ms | 1,667 ms | **1.036** | 1.021 | 2.1, 2.2 |
| The same again | 1,621 ms | 1,656 ms | **1.021** | | |
| 8, 128 MiB, 3 s, 1.5 Gbit/s | 3,260 ms | 3,401 ms | **1.043** | 1.029 | 2.1, 1.6 |
| 4 of 4 ranks, 64 MiB, 1.5 s, 2 Gbit/s, against HSDP | 3,774 ms | 4,597 ms | **1.218** | | 2.1, 5.1 |
| 4, 64 MiB and 1 GiB of frozen weights, 1.5 s, 2 Gbit/s † | 1,611 ms | 1,755 ms | 1.090 | 1.074 | 2.1, 2.6 |
| 4, 8 MiB, 0.1 s, 10 Gbit/s † | 161 ms | 185 ms | 1.146 | 1.023 | 2.5, 7.8 |
| 4, 64 MiB, 0.3 s, 1 Gbit/s, where the link is the limit † | 1,008 ms | 1,323 ms | 1.312 | 1.302 | 2.1, 1.6 |

| Where a step goes, in ms | Passes | Exchange | Checksums | Commit | Update | Other |
|---|--:|--:|--:|--:|--:|--:|
| 4 groups: DDP | 1,542 | 20 | | | 46 | 1 |
| Spareline | 1,532 | 16 | 31 | 17 | 67 | 3 |
| 8 groups: DDP | 3,054 | 71 | | | 135 | 2 |
| Spareline | 3,037 | 59 | 66 | 26 | 207 | 5 |
| 4 groups of 4: HSDP | 3,587 | 69 | | | 115 | 3 |
| Spareline | 4,152 | 98 | 97 | 45 | 171 | 34 |

- **The exchange overlaps the pass as well as DDP's does.** The loss is the commit, and passes over memory that a CPU makes
  here and a GPU would make on the device.
- **With FSDP2 most of the loss is inside the passes**, where Gloo's collectives take over 2 s on a CPU. We have not found the
  cause. The VM also waited for its processors for 175 s in all during that pair. We did not run 8 groups of 4 ranks.
- **Where the link is the limit**, the exchange takes 250 ms longer than DDP's ring, for the same bytes.
- **Allocated memory is slightly above the target of two gradients.**

### With a kill in every 20 steps

    python benchmarks/capped_links/faults.py --kills 2 --gloo-timeouts 1 2

8 groups, 64 MiB, 1.5 s and 2 Gbit/s, for 40 steps. Each row is one run, with its own run of plain DDP.

| | Version, seed | Plain DDP's step | Share of its throughput | The two longest steps |
|---|---|--:|--:|--:|
| Spareline, on a VM with 32 Intel Xeon cores that was running tests too | 27fd230, 2 | 1.666 s | **98.4%** | 2.0 s, 1.9 s |
| Spareline † | earlier, 1 | 1.756 s | **98.3%** | 2.2 s, 2.0 s |
| torchft (nightly 2026.10.26), Gloo timeout 1 s † | earlier, 1 | 1.726 s | 89.9% | 4.2 s, 3.9 s |
| torchft, Gloo timeout 2 s † | earlier, 1 | 1.742 s | 87.8% | 5.4 s, 5.1 s |
| torchrun, with an asynchronous save every 4 steps † | 57f7452, 2 | 1.657 s | 76.6% | 12.0 s, 8.9 s |

**Both runs of Spareline meet the target of 94%, but neither had a machine to itself.** The three rows of seed 1 ran side by side, which slowed their baselines too.
Against the fastest baseline, 1.657 s, they are 92.8%, 86.3% and 83.5%. In a trial with one kill on a busy machine,
torchft kept 94.5% with that timeout.

After a blackout, a model with nondeterministic gradients replayed 12 steps from stored sums to the same digests. Each took
0.33 s, which is **0.19** of a live step (0.22 earlier) †. The next step was applied 15 s after the blackout.

## Drills

    spareline bench scenarios/main.toml --seed 301

The baseline, db2d274, and commit 1e48a1b took turns on an otherwise idle VM with 32 AMD EPYC cores.
Every run is shown. The failure detector and the host have been rebuilt since, and hosts now store each sum. Only
[the last table of this section](#after-the-detector-was-rebuilt) is of that code; the sections after it are older too.

| Goodput, in percent | Seeds | Baseline | 1e48a1b |
|---|---|---|---|
| `main.toml`: 432 hosts, a fault every 8 s | 301 to 305 | 92.6, 94.1, 94.3, 93.0, 92.8 | 94.4, 95.9, 96.4, 96.1, 95.8 |
| Its longest stall, in seconds | | 1.64, 0.71, 0.72, 1.53, 0.71 | 2.20, 0.25, 0.21, 0.25, 0.20 |
| `steady.toml`: no faults | 311 to 313 | 95.6, 95.7, 95.8 | 97.5, 97.7, 97.1 |

So the median on `main.toml` went from 93.0% to **95.9%**, for 7% more processor time. Most of the gain
is there without faults, and about half a point is not the product's: the simulated worker [now spreads its arithmetic](baseline.md).
No run evicted a healthy host. We did not trace the stall of 2.2 s, and its record is gone.

What each fault cost in those five runs: the median of the runs' medians, and the worst of all.
*Lost* is the stall plus the absent group's share. Steps take 1.08 s.

| Fault | Count | Seconds lost, baseline | Seconds lost | Seconds to full strength |
|---|--:|---|---|---|
| A host is killed | 58 | 0.02, 0.43 | 0.02, 0.17 | 1.6, 2.2 |
| A domain is killed | 5 | 0.02, 0.02 | 0.02, 0.04 | 1.7, 2.0 |
| A host is paused | 19 | 0.20, 0.64 | 0.22, 0.57 | 3.1, 3.6 |
| A host is cut off | 16 | 0.21, 0.64 | 0.10, 0.22 | 3.0, 3.3 |
| A host hangs | 10 | 0.76, 0.76 | 0.26, 0.59 | 3.0, 4.9 |
| A bit flips | 5 | 0.05, 0.06 | 0.05, 0.09 | 2.9, 3.1 |
| The leader is killed | 5 | 0.13, 0.41 | 0.01, 0.55 | |

A pause costs no less than at the baseline on these seeds. With others, [two hangs in one
group](how-long-to-wait.md) have kept it out for 11 s.

Every scenario then ran at bc887bc, on a VM with 32 Intel Xeon cores. The
seven small ones ran side by side. All passed.

| Scenario | Seed | Goodput, in percent | Longest stall |
|---|---|---|---|
| `main.toml` | 306 | 97.0 | 0.24 s |
| `steady.toml` | 314 | 97.9 | 0.01 s |
| `kestrel.toml`: 3,456 processes, first commit after 7.9 s | 322 | 96.2 | 0.79 s |
| `one-group.toml` | 331 | 93.7 | 0.29 s |
| `cascade.toml` | 331 | 90.7 | 0.61 s |
| `quiet-faults.toml` | 331 | 94.0 | 1.2 s |
| `pauses.toml` | 331 | 79.1 | 8.1 s, in a pause of 8 s |
| `checkpoint-storm.toml` | 331 | 81.1 | 9.2 s, in a blackout |
| `store-only.toml` | 331 | 84.7 | 5.2 s, in a blackout |
| `repack.toml` | 331 | 81.7 | 0.10 s |
| `kestrel.toml`, at 1e48a1b | 321 | 97.2 | 0.69 s |
| `soak.toml`, at 1e48a1b: half an hour of every kind of fault | 343 | 87.0 | 6.5 s |

In the soak, the median host held 20.4 to 20.9 MB throughout. One that hung and was then paused reached
52.6 MB. A coordinator's peak went from 16.8 to 16.9 MB, and descriptors did not grow. It shared the machine
with other runs that took every core, and evicted one healthy host as slow. On a machine with three times as
much work as cores, `repack.toml` has missed its expected goodput, and a kill has stalled `one-group.toml` for 0.18 s.

### After the detector was rebuilt

`main.toml` again, with two commits taking turns on an otherwise idle VM with 32 AMD EPYC cores. Each pair is old,
new. Only the new commit stores each step's sum.

| Seed | Goodput, 4156e9a | 53b6b57 | Median step, ms | All stalls together, s | Longest stall, s |
|---|--:|--:|---|---|---|
| 9201 | 96.57% | 96.24% | 1,075.7, 1,077.6 | 1.09, 1.41 | 0.27, 0.28 |
| 9202 | 94.52% | 96.02% | 1,074.9, 1,076.4 | 5.01, 2.02 | 1.80, 0.52 |
| 9203 | 96.45% | 96.40% | 1,073.9, 1,077.4 | 1.57, 1.11 | 0.24, 0.22 |

The mean is higher, at 96.2% against 95.8%, because a hang just after a change of leader no longer costs a whole
step. On the other two seeds the new commit is behind, because each step takes 1.5 to 3.5 ms longer. Before those fixes,
645dc12 reached 95.69, 96.21 and 95.14% on seeds 9101 to 9103, where 4156e9a reached 95.99, 96.86 and 95.69%.
[The journal](where-the-stalls-were.md) has the causes.

`kestrel.toml` ran once at 8d52fee, with seed 9301, on a 32-core VM that was running small drills too. It passed with
95.6%, a longest stall of 1.12 s, and its first commit after 7.6 s.

## On separate machines

212 VMs with one core and 4 GiB each (AMD EPYC, Linux 7.3), one process to a VM: three coordinators,
208 hosts and an S3 server. Tunnels that run on that same core join them, with round trips of about
1 ms. Every connection between nodes used TLS. **The VMs share their processors with strangers**: the
same code gave from 86% to 91% within an hour, so compare only runs that took turns. The commit is 9229966.
[The journal](separate-machines.md) has where the time goes, and what broke.

### From 59 machines to 211

48 groups, with the steps and checkpoints of `scenarios/main.toml` and 1 MB of gradient a host, which is
twice its own. Each run has 24 faults in three minutes, at that scenario's rates: 11 kills that empty the
disk, 4 pauses, 3 hangs, 3 machines cut off, a domain, the leader and a flipped bit. Every run passed
`spareline audit`, which compared each host's digests with a replay (the final parameters were not
gathered), and ended with all 48 groups and no restore.

| | 59 machines: 48 × 1 + 8 spares | 211 machines: 48 × 4 + 16 spares |
|---|---|---|
| **Goodput**, seeds 211 to 213 | **91.0, 89.9, 91.1%** | **88.6, 87.0, 87.2%** |
| Without faults (180 s; 60 s) | 93.1% | 90.2% |
| Median step; the ideal is 1.05 s | 1.11, 1.12, 1.11 s | 1.14, 1.14, 1.15 s |
| Longest stall | 1.21, 0.72, 0.74 s | 0.86, 1.02, 0.74 s |
| Healthy hosts evicted | 0, 0, 0 | 0, 0, 1 |
| Launch to first commit | 3.2 to 3.7 s | 5.4 to 5.5 s |
| From outside: the leader's CPU | 45, 42, 41% | 95, 94, 91% |
| a follower's CPU | at most 22% | at most 20% |
| a coordinator's memory | at most 12% of 4 GiB | 12% of 4 GiB |
| From `/proc`: the leader's process | 5.5, 4.7, 4.6% of a core | 10.0, 10.0, 9.5% |
| a follower's process | 1.3% | 1.3% |
| a coordinator's peak memory | 16 MB | 19 MB |

- **Faults cost 2 to 3 points at either size.** The rest of the loss is there without them: the ideal step
  allows nothing for the network, and each step waits for the unluckiest machine.
- **The leader's machine is nearly full at 211, but its process is not.** The outside figure is the
  hypervisor's, over half a minute of each run. It includes the tunnels and the hypervisor's own work,
  both of which charge by the packet. Its memory includes the page cache, and a median host had 11%.
  With `relays = true`, seed 211 gave 56% from outside, 6.4% for the process, and 88.8% goodput.
- The three runs of 59 ran side by side, on different machines. With 4 MB of gradient a host, one more
  gave 80.9%, in steps of 1.23 s.

What each fault cost over the three runs, as the median and the worst:

| Fault | Seconds lost: 59 machines | 211 machines | Seconds to full strength: 59 | 211 |
|---|---|---|---|---|
| A host is killed | 0.04, 0.31 | 0.06, 0.29 | 1.9, 3.3 | 2.2, 3.2 |
| A host is paused | 0.22, 0.61 | 0.29, 0.91 | 3.3, 4.6 | 3.3, 4.7 |
| A host is cut off | 0.20, 1.25 | 0.25, 1.07 | 3.4, 4.3 | 3.8, 4.9 |
| A host hangs | 0.47, 1.14 | 0.66, 0.81 | 4.0, 8.3 | 4.3, 5.1 |
| A bit flips | 0.07, 0.07 | 0.10, 0.11 | 2.8, 3.2 | 2.4, 2.8 |
| The leader is killed | 0.04, 0.33 | 0.01, 0.01 | | |

Three variants took turns on the large cluster, for the first 90 s of such a run, without the cuts. One
machine was lost for good in the first of these runs, so they were audited with `--partial`.

| Seed | Three commits before | 9229966 | With `relays = true` |
|---|---|---|---|
| 221 | 83.9% | 85.7% | 89.8% |
| 222 | 84.9% | 89.1% | 87.5% |

### Partitions and power cuts

Two runs of five minutes on the 211 machines, the first shortly before 9229966. A power cut drops every
write that was not synced. Both ended with all 48 groups, unattended, and passed the audit. But each
lacks the history of one VM that was lost for good, so two checks that need all histories were skipped.

| Fault | Longest gap between commits | What followed |
|---|---|---|
| 12 groups are cut off for 15 s | 2.2 s, 1.9 s | Spares rebuilt four of them meanwhile. |
| The coordinators are cut off for 7 to 11 s; in the second run, one way | 12.7 s, 10.0 s | Nobody was blamed or moved. |
| 2% of all packets are lost for 30 s | 1.4 s, 1.4 s | Steps took 1.3 to 1.4 s. Nobody was evicted. |
| All coordinators lose power for 5 s | 10.5 s, 10.8 s | No restore. |
| All hosts lose power for 5 s | 21.8 s, 27.9 s | A restore and a replay. |
| Both lose power for 8 s | 26.4 s, 40.3 s | The same. A replayed step takes as long as a live one. |

A third, of two minutes on 210 machines, kept every history and passed those checks too. The coordinators
were cut off (10.8 s), all hosts lost power (21.2 s), and then everything did (16.6 s).

Earlier, four runs on 39 such VMs (8 groups of 4, steps of 300 ms) passed the audit too. Between them they
had 18 partitions, 20% loss, delay, reordering, slow disks, clocks that were hours apart or set back a
year, destroyed machines, and eight restores after power cuts, some of which struck during a recovery.

### To repeat it

Write a [`run.toml`](../docs/CONFIGURATION.md) with `seed = 7` and `parameters = 1000000`, and copy it with the
credentials to every machine. Start a coordinator on three and a host on each of the others:

```sh
spareline credentials keys
spareline coordinator --config run.toml --credentials keys --name c0 --dir data --history c0.jsonl
spareline init --config run.toml --credentials keys
spareline host --config run.toml --credentials keys --name h0 --domain d0 --dir data --history h0.jsonl --compute-ms 1000 --jitter 0.05
```

Inflict faults with `kill`, `tc netem`, a firewall or the power switch. Keep the histories where
those cannot reach them, and gather them into `record/history/` at the end:

```sh
spareline hold --config run.toml --credentials keys
spareline log --config run.toml --credentials keys --json > record/steps.jsonl
spareline audit record --groups 48 --ranks 4 --min-groups 32 --seed 7 --parameters 1000000 --compute-ms 1000 --jitter 0.05
```

## One part at a time

```sh
cargo build --release -p spareline-cli -p spareline-bench
target/release/spareline-bench --help
```

Each benchmark starts real coordinators, checks the run's state, and prints its headline figure last.
The figures are from a virtual machine with 32 Intel Xeon cores and 125 GB, over loopback. Other work ran
on it, so each has the load average at its start. Each row is one run.

| Target | Measured | Met |
|---|---|---|
| 34,560 hosts: last vote to last host told, p99 under 100 ms | 78 ms in the median and 202 at worst, with 1,235 hosts to a thread; 15 and 23 for a group with threads of its own | **No**, on one machine |
| The leader under one core and 1 GB | 0.51 cores, 228 MB | Yes |
| A failover under 3 s, without a storm or an eviction | 1.4 s, no new connection, nobody evicted | Yes |
| A million steps: commits as fast as at the start | 1.10 times as long on an idle machine, which is within the run's own drift | Yes, as far as that shows |
| A coordinator restarts or catches up within 5 s | 0.15 s | Yes |
| 8 GB resync at 70% of a TCP copy | 59 to 91% from the start of the process, 42 to 91% from the first share | In some runs; **not** on the idle machine |
| Survivors at most 5% slower | 1.2% at worst | Yes |
| A restore at 70% of the disk | 91 and 95% of 1.3 to 1.5 GB/s; 39 to 45% of over 4 GB/s | On the slower disk only |
| A save blocks training for at most 20 ms | Not at all, in 26 saves | Yes |
| Saves cost under 2% of goodput | Within a run, 0.3% in the median of six and 6.8% at worst. Between runs, 0.7% in the median and 2.3% in the mean | In the median. Equal runs differ by 8% |

### The control plane

`spareline-bench control-plane --groups 480 --steps 80`: 480 groups of 64 hosts and 8 spares, a step every 5 s,
on an otherwise idle VM with 32 AMD EPYC cores. The hosts run the real state machine on real sockets, 1,235 to
a thread, without gradients or checkpoints. Both deaths are a SIGKILL shortly before a step's last vote.

| | At 8195840, 80 steps | [Before the leader was tuned](ten-times-kestrel.md#the-tail), 24 steps |
|---|---|---|
| Launch to first commit | 20.4 s | 31.3 s |
| Last vote to the commit: median, worst | 7 ms, 11 ms | 12 ms, 45 ms |
| to the last host of a group with threads of its own | 15 ms, 23 ms | 18 ms, 55 ms |
| to the last relay told | 36 ms, 85 ms | 51 ms, 84 ms |
| to the last host told | 78 ms, 202 ms | 93 ms, 126 ms |
| The leader's CPU and peak memory | 0.51 cores, 161 MB | 0.58 cores, 187 MB |
| A relay's death to the next commit | 0.51 s, 468 new connections | 0.60 s, 438 |
| The leader's death to the next commit | 1.37 s, no new connection | 1.09 s, none |
| The new leader's peak memory | 228 MB | 224 MB |
| Healthy hosts evicted | 0 | 0 |

With fewer than 100 steps, the p99 is the worst one; the next two took 110 and 109 ms. So the target is missed as
measured. About 60 ms of each step, and all of the tail, are hosts waiting for their turn on a shared thread, which
hosts on machines of their own would not. The group with threads of its own shows what is left: the whole
load on the leader, and a relay's 71 writes. It is one group of 480, and need not be the last that the leader tells.

`--groups 480 --steps 6 --compute-ms 2000 --sweep docs/images/control-plane.svg` gave this before the leader was tuned,
on the Xeon VM with about a quarter of it in other use. Up to 11,520 hosts, no step took over 75 ms.

![The control plane's latency, CPU and memory against the number of hosts](../docs/images/control-plane.svg)

| Hosts | 144 | 432 | 1,152 | 3,456 | 11,520 | 34,560 |
|---|---|---|---|---|---|---|
| Last vote to last host told, ms: median, worst | 5, 9 | 6, 7 | 7, 10 | 13, 30 | 31, 75 | 130, 371 |
| The leader's cores | 0.02 | 0.03 | 0.06 | 0.12 | 0.26 | 0.54 |
| Launch to first commit, s | 3.2 | 3.3 | 3.5 | 4.0 | 7.6 | 24.0 |

### A long log

`spareline-bench long-log --dir /dev/shm`: a million commits of three groups through three coordinators.
The folders are in memory, so that this takes minutes; the figures leave out the disk's sync. A host
dies every 430 steps, or as soon after as the last death has been made good.

| Load | Time | Faults | Median commit: first 5%, last 5% | p99 | On disk | Restart | Catching up from nothing |
|---|---|---|---|---|---|---|---|
| 0, at bc887bc | 466 s | 2,175 | 0.39 ms, 0.43 ms | 0.77 ms, 1.19 ms | 1.1 MB | 0.13 s | 0.15 s |
| 22 | 428 s | 1,659 | 0.38 ms, 0.40 ms | 0.80 ms, 0.85 ms | 1.1 MB | 0.17 s | 0.17 s |
| 146 and falling | 493 s | 1,977 | 0.33 ms, 0.49 ms | 1.17 ms, 1.24 ms | 0.6 MB | 0.17 s | 0.18 s |

In the first, the medians of successive twentieths wandered between 0.33 and 0.68 ms. They were 0.35 ms
again at four fifths, and highest just before the end, so a slow rise cannot be ruled out. The other two are
older, and ran beside other work.

### Resync

`spareline-bench resync --joins N`: hosts with slices of 8 GB join two survivors in turn, each at another point of a
step. *Cold* counts from the start of the joiner's process, and compares with a TCP copy into fresh memory.
*Warm* counts from its first share, and compares with a copy into memory that is there. Both end when
the slice is verified. [The journal](page-faults.md) has the story.

| Machine, commit | The link: cold, warm | Each joiner, cold, in MB/s | Cold | Warm | Survivors' step |
|---|---|---|---|---|---|
| Idle EPYC, eb355b7 | 1,285, 2,763 MB/s | 614, 1,983, 361, 1,056, 1,324 | 59% | 42% | 8.96 s, −1.4% |
| 8 cores of the busy Xeon, about 9239417 | 1,130, 1,981 MB/s | 580, 708, 1,058 | 65% | 63% | 9.32 s, −1.3% |
| The same, about 8195840 | 1,052, 2,343 MB/s | 571, 1,837, 896, 1,282 | 91% | 59% | 9.36 s, −0.6% |
| The same, once larger late starts were dropped | 1,173, 1,656 MB/s | 1,129, 527, 825, 978, 1,232 | 73% | 66% | 9.79 s, −1.2% |
| The Xeon at a load of 22, before all of these | 1,118, 1,847 MB/s | 623 to 816 | 65% | 91% | 8.77 s, +1.2% |

The rows differ by luck more than by commit. While shares flow, they are as fast as the plain copy. But they yield to
gradients and wait for updates, so they flow only in the 5 s of each step in which recovery sources compute, and a joiner
that does not finish in that time loses 4 to 17 s. Its memory takes 1.5 to 9.6 s, as the hypervisor pleases.

On capped links, `--slice-mb 300 --link-mbit 2000 --compute-ms 3000` gave 82% of two recovery sources' links, with survivors no
slower, in that earliest version. Where exchanges fill the link, a resync [slows the survivors on purpose](sharing-a-link.md):
with three groups, a group is then back in 2.1 s instead of 12.1 s.

### Restore

`spareline-bench restore --slice-mb 4000`: two hosts are killed, and load 4 GB each from their folders
on one disk. The restore counts from the start of the processes until all have verified their state. It is
compared with the faster of two plain reads, through the page cache and past it. The cache is emptied before each.
[The journal](a-head-start.md) has the design.

| Machine, commit | Plain read, MB/s | Restore, MB/s | Share |
|---|---|---|---|
| Idle EPYC, c5bfb10: checking, then loading | 2,938, 3,262, 3,241 | 617, 629, 615 | 21%, 19%, 19% |
| The same in turns, eb355b7: both at once | 4,287, 4,485, 4,066 | 1,937, 1,731, 1,609 | 45%, 39%, 40% |
| With `--hosts 4 --slice-mb 2000` | 4,440, 3,826 | 1,293, 1,062 | 29%, 28% |
| 8 cores of the busy Xeon, c5bfb10 | 1,388 | 959 | 69% |
| The same, c1c375a | 1,256, 1,462 | 1,194, 1,325 | 95%, 91% |
| With `--hosts 4 --slice-mb 2000`, eb355b7 | 1,442, 1,436, 1,734 | 940, 976, 984 | 65%, 68%, 57% |

A host restores at about 0.9 GB/s at best, so a disk that gives each much more than 1.2 GB/s misses the target.
Four hosts load twice as many bytes as their disks hold, half of them from each other; the rate counts those on the disks.

### Save

`spareline-bench save --compute-ms 600`, at `68b35e2` on an idle virtual machine with 32 AMD EPYC cores: 1 GiB a
host, and a save every ten steps. Two groups are the hard case, since each host writes half of its slice and a
copy of the other half.

| | 2 groups (`--saves 5`) | 4 groups (`--saves 4 --pairs 1 --groups 4`) |
|---|---|---|
| A step without saves, by run | 1,217 and 1,126 ms | 1,284 ms |
| A step with saves, by run | 1,256 and 1,221 ms | 1,266 ms |
| Goodput lost, between those runs | 5.5% | −1.4% |
| Goodput lost, against the steps between saves | 1.5% | 0.8% |
| A save blocks training for | 0 ms, in 10 saves | 0 ms, in 4 |
| A snapshot ends before the next commit by at least | 786 ms | 889 ms |
| A checkpoint is complete after | 2.3 s | 1.8 s |
| A host's peak memory, of 2,555 MB allowed | 2,504 MB | 2,210 MB |

Two runs without saves differ by 8% here, so a comparison between runs can neither show 2% nor rule it out. Other
pairs with two groups gave −2.0% on an idle machine, and 1.5% and 3.3% on a busy one. Within those runs it was 0.1%,
0.7% and 0.7%. That figure is steadier, but would miss a cost that slows all steps alike. What it shows falls on the
step in which the snapshot is taken, which was up to 10% longer.

Six more pairs with two groups (`--saves 2 --pairs 1`) ran at 1e48a1b on the idle machine. No save blocked training.

| Goodput lost, in percent | Just after a build | | | | | |
|---|--:|--:|--:|--:|--:|--:|
| Within the run | 6.8 | 0.8 | 0.1 | 0.5 | −1.0 | −1.9 |
| Between the runs | 10.0 | −3.1 | −1.2 | −6.4 | 2.6 | 9.8 |

Before snapshots were streamed (`c6f19c7`), a save blocked training for up to 961 ms on a machine that had just
started, and the peak was 2,705 MB. [The journal](what-a-save-costs.md) has the causes, and PyTorch's figures.

## On a GPU

    python benchmarks/gpu/run.py

This runs the CUDA tests, a Llama against plain PyTorch, and faults under NCCL. **It has not run on a GPU yet.**
An earlier version, `c5bfb10`, copied each gradient to the host after the backward pass. On one H200 it added 72 ms
to a step of 126 ms.

## The planner against drills

The planner predicts what faults cost. It cannot know how long a step without faults takes on your
machines, so measure the mean of that and pass it as `--step-overhead-ms`. This script does so with a run
without faults, and then compares drills with their projections:

```sh
python3 experiments/planner/check.py --seeds 201 202 -- scenarios/cascade.toml experiments/planner/unseen.toml
```

At ebdfd19, all eight side by side on 24 cores of an AMD EPYC VM. Goodput in percent: measured / projected.

| Scenario | Overhead of a step | Seed 201 | Seed 202 |
|---|---|---|---|
| `one-group` | 19 ms | 90.4 / 89.7 | 90.9 / 89.6 |
| `cascade` | 63 ms | 89.4 / 89.5 | 90.1 / 89.6 |
| `repack` | 13 ms | 80.0 / 79.7 | 80.1 / 79.7 |
| `store-only` | 22 ms | 76.9 / 75.3 | 77.2 / 75.3 |
| `quiet-faults` | 17 ms | 91.4 / 92.1 | 92.0 / 92.2 |
| `checkpoint-storm` | 93 ms | 74.7 / 74.9 | 74.9 / 74.9 |
| `pauses` | 11 ms | 76.6 / 75.8 | 76.4 / 75.8 |
| `unseen` | 21 ms | **72.0 / 75.0** | 74.6 / 75.1 |

Fifteen of sixteen are within 2 points. The seeds are fresh, but [the model](../journal/what-the-planner-lacked.md)
was made beside the first seven scenarios; only `unseen` is new to it, and there it is 3 points too hopeful
in one run, for a reason that we have not traced. On a machine with several times as much work as cores, where
the overhead changes from minute to minute, it was up to 16 points too hopeful. `kestrel.toml` was checked only
with the earlier model: 96.4 measured, 96.5 projected.

## The projected restore from the store alone

For Kestrel the planner gives 4 minutes at worst from the disks, and 10 from the store alone. That is the price of
losing every host's memory and disk at once. Three of those minutes are the start, the warm-up and the rendezvous.
The store's speed counts three times. At 50 GB/s, 6 TB take two minutes to come down. They also took
two to go up, and that checkpoint stayed the newest for the two that the next one needed.

## Drills up to 6f67e1ae

**Path:** real processes and sockets with the [simulated workload](../testing/workload/README.md), whose all-reduce is not the one that
PyTorch uses. Goodput is measured against [an ideal step](../docs/DRILLS.md#the-figures), and not against PyTorch. One VM with 32 AMD EPYC cores.

    spareline bench scenarios/main.toml --seed 9401

| Scenario | Commit | Seeds | Goodput, in percent | Longest stall, in seconds |
|---|---|---|---|---|
| `main.toml`: 432 hosts, a fault every 8 s | The baseline, db2d274 | 301 to 305 | 92.6, 94.1, 94.3, 93.0, 92.8 | 1.64, 0.71, 0.72, 1.53, 0.71 |
| | e478ea6, in turns with the next | 9401 to 9403 | 96.7, 95.5, 96.3 | 0.19, 0.34, 0.25 |
| | 7ad5090 | 9401 to 9403 | 95.7, 95.9, 95.6 | 0.27, 0.30, 0.32 |
| | b5bf875, on 32 Xeon cores | 10704 | 96.6 | 0.26 |
| | 51cc3b88, in turns with the next | 9401, three times | 96.9, 96.8, 97.0 | 0.26, 0.30, 0.26 |
| | 8617cdef, with [most fixes](../journal/what-the-fixes-cost.md) | 9401, three times | 96.8, 96.7, 96.5 | 0.26, 0.24, 0.28 |
| | 51cc3b88, on another VM, in turns with the next | 9401, three times | 95.7, 96.3, 95.9 | 0.34, 0.24, 0.24 |
| | fb2b4774, with nearly all fixes | 9401, three times | 95.9, 96.2, 95.9 | 0.24, 0.25, 0.24 |
| `steady.toml`: no faults | The baseline, db2d274 | 311 to 313 | 95.6, 95.7, 95.8 | |
| | 1e48a1b | 311 to 313 | 97.5, 97.7, 97.1 | |
| `kestrel.toml`: 3,456 hosts, on another VM with 32 cores | 6f67e1ae | 11801 | 95.6 | 1.11 |
| `soak.toml`: half an hour of every fault, on a VM with 3 cores | 351fbab | 10701 | 83.5 | 7.3 |

The baseline is the first commit that ran `main.toml` to its end. About half a point of the gain over it comes from
[a change to the simulated workload](../journal/baseline.md), and not to the product.

## Separate machines, in short

**Path:** the simulated workload, in 48 groups, with TLS and round trips of about 1 ms. Each process has a shared VM with one core.
**Commit:** 9229966. [The journal](../journal/earlier-benchmarks.md#to-repeat-it) has the commands.

| Machines | Faults | Goodput, in percent | Longest stall, in seconds |
|---|---|---|---|
| 59 | 24 in three minutes, three seeds | 91.0, 89.9, 91.1 | 1.21, 0.72, 0.74 |
| 211 | The same | 88.6, 87.0, 87.2 | 0.86, 1.02, 0.74 |
| 211 | None | 90.2 | |
| 211 | All machines lose power for 8 s, two runs | | 26.4, 40.3 |

[Later runs](../journal/the-real-shape.md), on shared VMs of one to eight cores:

| What ran | Result |
|---|---|
| 27,648 stub hosts in 48 groups of 512 on 96 VMs: from the last vote to the last host told | 48, 66 and 79 ms in the medians of three runs, and 176 ms at worst |
| The same: the leader's CPU | 0.26 to 0.67 cores |
| The same: from the loss of a machine, a domain or the leader to the next commit | 0.4 to 1.7 s |
| The same hosts [on 20 VMs](../journal/hosts-take-turns.md), over 100 steps: from the last vote to the last host told | 74 ms in the median and 149 ms at p99, with the leader at 0.45 cores |
| PyTorch on [ten VMs of unequal speed](../journal/slow-machines.md), for ten minutes: groups' batches a second | 13.6 with 54 evictions. At e478ea6: 12.0 with 186 |
| PyTorch on CPUs, in 10 groups of 8 under FSDP2 on 44 VMs: groups' batches a second | 3.94 without faults and 2.77 through five. Plain HSDP, which cannot swap slow VMs: 3.18 and 3.49 |

## Single parts up to 6f67e1ae

**Path:** real coordinators, and hosts without PyTorch, over loopback on one VM with 32 cores.

    cargo build --release -p spareline-cli -p spareline-bench

| Arguments of `spareline-bench` | Commit | Measures | Result |
|---|---|---|---|
| `control-plane --groups 480 --steps 80` | 8195840 | 34,560 hosts in groups of 64: from the last vote to the last host told | 78 ms in the median, 202 ms at worst |
| | | The leader's CPU and memory | 0.51 cores, 228 MB |
| | | From the leader's death to the next commit | 1.4 s |
| `long-log --dir /dev/shm` | bc887bc | A commit in the first and the last 5% of a million steps, without a disk's sync | 0.39 ms, 0.43 ms |
| `resync --joins 5` | eb355b7 | A resync of 8 GB, against a TCP copy | 59%, at 361 to 1,983 MB/s |
| `restore --slice-mb 4000` | eb355b7 | A restore, against a plain read at over 4 GB/s | 45%, 39%, 40% |
| `save --compute-ms 600 --saves 2 --pairs 1` | 1e48a1b | Goodput lost to a save of 1 GiB every ten steps, in six runs | 0.3% in the median, 6.8% at worst |

## The one timing on a GPU

    python benchmarks/gpu/run.py

This runs the CUDA tests, a Llama against plain PyTorch, and faults under NCCL. It has run once, [at an earlier commit](../docs/KNOWN-ISSUES.md#not-tested).
The only figure from a GPU is of c5bfb10, whose exchange has since been replaced: on one H200 it added 72 ms to a step of 126 ms.

## Differences from plain torchtitan

The tests run torchtitan's debug models of Llama 3 and DeepSeek-V3, cut to two or four layers, as real
processes on CPUs. [`examples/titan/on_cpu.py`](../examples/titan/on_cpu.py) replaces the calls that
need a GPU, in the same way with and without Spareline. Each case then runs plain torchtitan on the samples
of the step log, and compares the metrics in TensorBoard and the final weights.

```sh
make test-torchtitan        # two groups and a few cases; part of `make test`
make test-torchtitan-full   # three groups and all of the table
```

These are the largest relative differences from plain torchtitan, with three groups: of the loss in any
step, and of any one weight tensor at the end, by its norm. Runs have 12 steps, or about 20 with faults.
The faults are a kill of the first group's rank 0 and then a blackout. Unless a row says otherwise, all is
computed in float32, the experts included.

| Case | Loss | Weights | Expert biases |
|---|---|---|---|
| Llama: unsharded, FSDP2 alone and with tensor, pipeline or context parallelism, and interleaved pipelines with tensor parallelism | 2e-7 | 3e-6 | |
| DeepSeek-V3: FSDP2 alone, with expert parallelism, and with that and tensor, pipeline or context parallelism | 2e-7 | 2e-7 | Equal |
| With faults: Llama unsharded, and FSDP2 with tensor or pipeline parallelism; DeepSeek-V3 with FSDP2 and expert parallelism | 3e-7 | 3e-6 | Equal |
| Llama with `DistMuon`, which computes in bfloat16, without and with faults | 3e-7 | 3e-4 | |
| DeepSeek-V3 in bfloat16 | 6e-5 | 2e-2 | 0.23 |
| DeepSeek-V3 with masked prompts | 4e-5 | 6e-3 | Equal |
| DeepSeek-V3 with multi-token prediction | 1e-4 | 3e-2 | 0.25 |

One more test takes Llama and DeepSeek-V3 through a kill, a blackout, a rewind, new settings and a run from the store. Both exports, and the
losses and rates of their steps, are those of one plain torchtitan job that follows the two logs.

The Llama cases include uneven token counts, gradient accumulation, validation, and initial weights in both
formats. An expert's bias moves by a fixed amount in each step, up or down. So a few tokens that are routed
differently, as after rounding to bfloat16, can change it by much of its size in so short a run.

**None of this has run on a GPU.** So NCCL, the real attention kernels, compiled regions, and float8 and
other quantization are untested. So are torchtitan's other models, LoRA, and Weights & Biases.
