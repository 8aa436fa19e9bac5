# Where the time goes: the first table

This is commit 32029722, before the work on speed, measured with [benchmarks/many_machines](../benchmarks/README.md#on-many-machines).

**Without faults a step is near its limit: 1.05 to 1.09 times it with one rank in a group, and 1.24 to 1.37 times with four.**
Recoveries are not. A launch takes five to six times its limit, a power cut four times, and a kill among groups of four ranks over seven times, on machines that were short of processors.

## The questions

One machine cannot hold 48 groups with links, disks and processors of their own. So we borrowed 56 machines for 25 minutes, after a rehearsal on five, to ask:

1. With uneven batches, noisy kernels and a store, how far is a step of 48 groups from the fastest plain loop, and from the limit?
2. Where does the time go after a kill, with a slow worker, and after a power cut?

## The machines, and what they cannot show

Each of 48 groups and two spares had a virtual machine of four cores. Five coordinators and MinIO had two cores each. "48 × 4" means four FSDP2 ranks on each machine.
Spareline ran under `spareline launch` and `run.train`, with TLS, `min_groups = 2` and otherwise its defaults. PyTorch was 2.13, over Gloo.

| | Median machine | Worst |
|---|--:|--:|
| Link, with all machines sending and receiving | 140 MB/s | 41 MB/s |
| Round trip | 2.1 ms | 6.5 ms |
| Writing and syncing 1 MiB | 2.7 ms | 7.3 ms |

**These are CPU machines, and their compute is modelled by sleeps.** A pass takes 1.5 s on average. Batches differ, so the longest of 48 takes about 1.67 s, and every system gets the same ones.
The exchange, the checks, the update, the disks and the consensus are real. The traffic went through tunnels that use the machines' own cores, and hypervisors took cores away from some machines for minutes.

The run that Spareline is built for has 48 groups of 512 GPUs. We have its 48 groups and its full exchange among them, but only 192 of its 24,576 workers, and 4 of its 512 lanes.
A worker's gradient is 2 or 8 MiB where a GPU's is gigabytes, on a link that is hundreds of times slower. So messages cost more here, and passes over memory and writes to disk cost next to nothing.
Nothing here measures NCCL, its connect, a GPU's checks, a large resync or a machine's boot. A slowest worker among 24,576 is also slower than one among 192.

## A step without faults

Runs took turns. Each figure is one run's time for a batch of every group, in milliseconds, over 12 steps at 48 × 1 and 10 at 48 × 4. The stock loops and torchft had 3 to 6 steps.

| System | 48 × 1 | 48 × 4 |
|---|--:|--:|
| The limit | 1,685 | 1,689 |
| Direct: a plain loop with two all-to-alls for each of four buckets | 1,754; 1,750; 1,730 | 2,376; 1,897 |
| **Spareline** | **1,809; 1,807; 1,774** | **2,320; 2,097** |
| Spareline, 88 undisturbed steps of a longer run | 1,839 | |
| Stock DDP with one bucket, or stock HSDP | 2,121 | 3,295 |
| torchft (nightly of 2026-10-26), with one bucket | 2,090 | not run |
| Spareline's share of direct, turn by turn | 97.0%; 96.8%; 97.5% | 102%; 90% |

The limit is the longest batch of each step (1,668 ms), the last layer's bytes at the median link's rate (4 ms), three round trips, two syncs and the quickest update that was seen.
Direct took 1,754, 1,735 and 1,773 ms with eight, four and two buckets. We did not tune the buckets of DDP and torchft.
The 102% is no gain. In that turn two machines lost 28 to 42 s each to their hypervisors, and more of it under the plain loop. Take the quiet turn's 90%.

Each cell below has the milliseconds until half, 90% and the last of the workers had finished the phase. The 48 × 1 columns are of the 88 steps, and the 48 × 4 columns of the quiet turn.

| Phase | 48 × 1, typical | 48 × 1, slowest | 48 × 4, typical | 48 × 4, slowest |
|---|--:|--:|--:|--:|
| Pass | 1527, 1607, 1718 | 1531, 1627, 1791 | 1596, 1691, 1843 | 1597, 1719, 1927 |
| Exchange | 1796, 1801, 1809 | 2028, 2046, 2079 | 2023, 2033, 2048 | 2085, 2155, 2162 |
| Sum on disk | 1800, 1808, 1813 | 2030, 2043, 2063 | 2035, 2072, 2075 | 2091, 2157, 2158 |
| Update begun | 1828, 1830, 1835 | 2091, 2093, 2095 | 2060, 2062, 2068 | 2179, 2181, 2191 |
| Step ended | 1833, 1839, 1852 | 2097, 2102, 2114 | 2068, 2073, 2095 | 2192, 2198, 2235 |

| The median worker's step, in ms | 48 × 1 | Direct | 48 × 4 | Direct |
|---|--:|--:|--:|--:|
| Computing: the modelled pass | 1,485 | 1,488 | 1,486 | 1,486 |
| Computing: the rest of the pass, and the update | 47 | 41 | 118 | 142 |
| Waiting for the last worker's pass | 191 | 174 | 246 | 210 |
| Sending and receiving after that | 78 | 36 | 180 | 56 |
| Waiting for the last exchange, the disks and the commit | 32 | 0 | 37 | 0 |
| Beside these: the machine's processors were busy | 497 | 417 | 1,160 | 1,224 |
| Beside these: its 17 MB at the link's rate, mostly during the pass | 120 | 119 | 122 | 122 |
| Beside these: its disk was busy | 1 | 0 | 1 | 0 |

The three short runs at 48 × 1 had 45 to 67 ms for sending, and 19 to 31 ms for the commit.

**Why the last were last.** At 48 × 1 they had more work. The last pass was a batch 162 ms longer than the median, and ran only 39 ms over its modelled time.
At 48 × 4 it had 126 ms more work and ran 188 ms over, and one machine was last in four of ten steps under both systems. In the other turn the two robbed machines were last in nine of ten.

## Faults

Each cell has the seconds from the fault until half, 90% and the last of the workers were done. Each fault was struck once for each shape.
The 48 × 4 run with faults met the worst of the hypervisors: three machines lost 126 to 185 core-seconds, and its median step took 2.7 s.

| Event | Imported | Warmed up | Replayed | Connected | Step ended | Limit | All 48 groups |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kill, 48 × 1 | | | | 1.3, 1.5, 1.5 | 1.6, 1.6, 1.6 | 0.9 | 5.2 |
| Kill, 48 × 4 | | | | 5.7, 6.7, 6.9 | 6.9, 6.9, 7.0 | 0.9 | 13.4 |
| Launch, 48 × 1 | 4.5, 5.3, 7.7 | 19.2, 20.3, 26.1 | | 27.4, 27.6, 27.6 | 28.1, 28.1, 28.1 | 5 | 28.1 |
| Launch, 48 × 4 | 4.7, 5.2, 6.3 | 21.6, 24.0, 30.3 | | 34.4, 36.1, 36.3 | 36.7, 36.7, 37.0 | 6 | 36.7 |
| Power cut, 48 × 1 | 4.4, 5.6, 6.1 | 19.4, 20.4, 20.8 | 27.0, 27.0, 27.0 | 29.8, 30.0, 30.0 | 31.7, 31.7, 31.7 | 7 | 31.7 |
| Power cut, 48 × 4 | 6.7, 7.3, 7.6 | 23.8, 25.3, 29.7 | 33.0, 33.0, 33.1 | 41.8, 42.1, 42.3 | 44.6, 44.6, 44.6 | 11 | not in 14 steps |

A kill's limit is the rest of the step's longest pass, and one exchange. The other limits are the imports, the model, the bytes that were sent at the link's rate, and one step.
The direct loop's launch took 8 to 10 s at 48 × 1, and 16 to 19 s at 48 × 4.

| The median machine, until that step ended | In passes | Processors busy | Sending | Disk | Otherwise it waited for |
|---|--:|--:|--:|--:|---|
| Kill, 48 × 1 | 0.8 s | 1.0 s | 0.1 s | 0.00 s | the connect |
| Kill, 48 × 4 | 0.9 s | 6.1 s | 0.3 s | 0.01 s | the connect |
| Launch, 48 × 1 | 14.4 s | 6.3 s | 0.1 s | 0.03 s | the last machine's warm-up |
| Launch, 48 × 4 | 15.6 s | 33.0 s | 0.1 s | 0.10 s | the last machine's warm-up, and the connect |
| Power cut, 48 × 1 | 15.9 s | 11.0 s | 0.4 s | 0.20 s | the restore, a replay of 10 steps, and a repeated pass |
| Power cut, 48 × 4 | 18.9 s | 45.0 s | 0.7 s | 0.14 s | the same with 12 steps, and several connects |

- **The kill** struck one worker halfway through its pass. Its connection closed, so the leader knew at once, where a dead machine would take 0.35 s more. Most of the delay was Gloo's connect: one for each lane.
- **Every new process ran eight warm-up passes**, which took 13 to 15 s. The last machine of a launch at 48 × 1 was always the same slow one.
- **After each power cut** all groups recomputed the last replayed step as a check. Then group 0 repeated what follows that step, which cost the others their first exchange and a connect. At 48 × 1 it alone was last, by 3 s.
  At 48 × 4 the leader also evicted an untouched worker for "broken links" during those connects. The cuts dropped unsynced writes on all machines, and no committed step was lost.
- **A worker that was 30% slower** was evicted after five steps in both shapes. At 48 × 1 those steps took 2,048 ms and not 1,834, and two batches were lost. We did not try one that stays below the threshold of about 25%.
- **At 48 × 4 the leader evicted four more workers** as slow, on machines that were short of processors. Their groups were out for 4 and 8 steps, and the steps did not stay faster.

## The weights

In all 18 runs, each worker's sample of all 32 layers matched one process of plain PyTorch within 5e-6 after every step. That is the kernels' noise. One lost batch would have shown as 3e-4 or more.
The replicas' samples and their final digests were identical.

## What to work on

1. The warm-up, which is a third to a half of every launch and power cut.
2. The connect after each change of groups, which grows with the lanes on a machine.
3. The extra rounds after a replay, with which the first step took 5 s at 48 × 1 and 12 s at 48 × 4.
4. The exchange's tail, which is up to three times the plain loop's. With the commit, it is most of what a step loses.
