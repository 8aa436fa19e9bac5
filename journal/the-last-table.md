# Where the time goes: the last table

**480 groups keep 87 to 89% of a plain loop that scales, and their replay no longer breaks. What breaks now is the connect.** After the loss of a quarter, it held the run for 29 s.
At 48 groups an ordinary step keeps 91 to 96% with one rank, and 86% with four. It is not measurably faster than under ddc3bae7.

The runs of 48 groups are of commit 58874fdd, but for the first, which is of 9f30dbf0. Those of 480 are of cbf7e702.
The former still had [a shorter warm-up that we took back](checks-beside-the-repeat.md), so their starts may be up to two passes too quick.

## The questions

One machine cannot give dozens of groups their own links and processors, so these need many.

1. At 48 groups, have the shorter tail and the shorter start gained anything against ddc3bae7 on the same machines? How do stock DDP and torchft compare?
2. Do 48 groups of four ranks, and 480 of one, come through a kill, a slow machine, the loss of a quarter and a power cut? Neither size has ever lost a quarter, and the replay broke at 480.
3. What breaks next, with short steps and with more faults?

We borrowed 66 machines for 35 minutes, and 489 for 19, which made 472 core-hours. The settings and the count of the limit are those of [the first table](the-first-table.md#the-machines-and-what-they-cannot-show).
**They are CPU machines, whose compute is modelled by sleeps, and their traffic goes through tunnels.** Among the 66, the median link carried 135 MB/s (the worst 50), a round trip took 2.2 ms (7.6), and a sync 2.3 ms (15).
These were the noisiest machines so far. After the first three runs we replaced the worst one. The runs of 48 groups had 12 spare machines, and those of 480 had three.

## A step without faults

Each figure is one run's median step in milliseconds, over 6 to 146 steps. The runs took turns.

| Shape | Limit | Fastest plain loop | ddc3bae7 | Now | Share |
|---|--:|--:|--:|--:|--:|
| 48 × 1 | 1,681 | 1,893; 1,788; 1,838; 1,813 | 1,913; 1,969; 2,031 | 2,059; 1,974; 1,915; 1,916 | 91 to 96% |
| 48 × 4 | 1,681 | 2,291 | | 2,679; 2,656 | 86% |
| 480 × 1, with 2 MiB and two cores each | 1,760 | 1,819 | | 2,080; 2,033 | 87 to 89% |
| 48 × 1, with 1 MiB and 0.1 s of compute | about 125 | 602; 487 | | 334; 353 | over 100% |

At 48 × 1, stock DDP took 3,410 ms and torchft 3,661, which is 54% and 50%. Both use Gloo's ring, which has 94 hops.

At 480 the plain loop now adds up in 20 teams of 24 and connects lazily (`sites=20`, `TORCH_GLOO_LAZY_INIT=1`). The limit there counts only the longest pass.
The fourth table had 2,472 and 2,588 for Spareline, on other machines. The runs with short steps had only the flat plain loop, with 47 peers for each bucket. One in teams would probably be faster, so **that row shows no lead over plain PyTorch.**

Each cell has the milliseconds until half, 90% and the last of the workers had finished the phase, in a typical step. The runs are the fourth of 48 × 1, the first of 48 × 4 and the second of 480.

| Phase | 48 × 1 | 48 × 4 | 480 × 1 | Short steps |
|---|--:|--:|--:|--:|
| Pass | 1540, 1637, 1723 | 1638, 1976, 2245 | 1523, 1602, 1808 | 119, 164, 198 |
| Exchange | 1819, 1864, 1894 | 2544, 2598, 2636 | 1922, 1957, 1989 | 285, 302, 315 |
| Sum on disk | 1816, 1859, 1871 | 2579, 2667, 2706 | 1922, 1924, 1924 | 293, 293, 293 |
| Update begun | 1905, 1908, 1935 | 2653, 2661, 2682 | 2026, 2035, 2094 | 327, 330, 336 |
| Step ended | 1915, 1927, 1965 | 2661, 2683, 2731 | 2031, 2042, 2111 | 331, 337, 349 |

| The median worker's step, in ms, with the plain loop's in brackets | 48 × 1 | 48 × 4 | 480 × 1 | Short steps |
|---|--:|--:|--:|--:|
| Computing: the modelled pass | 1,487 | 1,486 | 1,487 | 99 |
| Computing: the rest of the pass, and the update | 63 | 160 (188) | 42 (42) | 24 (27) |
| Waiting for the last worker's pass | 183 (185) | 607 (505) | 285 (255) | 80 (173) |
| Sending and receiving after that | 96 (78) | 299 (110) | 114 (34) | 87 (302) |
| Waiting for the last exchange, the disks and the commit | 86 | 109 | 104 | 43 |
| Beside these: processors busy | 597 | 1,550 (1,379) | 262 in the first run (285) | 120 (293) |
| Beside these: disk busy | 3 | 6 | 1 in the first run | 1 |

**Why the last were last.** At 48 × 1 and at 480 the last pass had 167 and 251 ms more work than the median. At 48 × 4 it ran 660 ms over its modelled time, and with short steps 85.
The machines that were most often last there had lost 50 to 260 core-seconds to their hypervisors.

**[Fewer hops](hops-after-the-last-pass.md) gain little at 48 groups.** Sending after the last pass took 160, 82, 90 and 96 ms, against 109, 149 and 189 under ddc3bae7.
But the workers now end their exchanges further apart, and the commit waits for the last. From the last pass to the update it took 227, 199, 138 and 182 ms, against 185, 207 and 253.
At 480 the same span took 307 and 218 ms, where the fourth table had 632.

## Faults

Each cell has the seconds from the fault until half, 90% and the last of the workers were done. Each row is one event. In the loss of a quarter, every fourth machine freezes for good, and closes no connection.

| Event | Imported | Warmed up | Replayed | Connected | Step ended | Limit | All groups |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kill, 48 × 4 | | | | 0.7, 0.7, 0.7 | 1.7, 1.8, 1.8 | 0.9 | 12.3 |
| Kill, 480 × 1 | | | | 0.6, 0.7, 0.9 | 1.3, 1.3, 1.3 | 1.0 | 11.7 |
| A quarter lost, 48 × 4 | | | | 3.5, 3.8, 3.8 | 4.0, 4.1, 4.1 | 1.2 | 44.9 |
| A quarter lost, 480 × 1 | | | | 28.3, 28.3, 28.3 | 28.7, 28.8, 28.8 | 1.2 | too few spares |
| Launch, 48 × 1 | 8.5, 9.9, 12.1 | 14.5, 16.1, 19.1 | | 19.9, 20.0, 20.0 | 21.4, 21.4, 21.5 | 10 | 21.4 |
| Launch, 48 × 4 | 9.1, 10.5, 12.9 | 16.3, 19.1, 23.2 | | 24.4, 24.5, 24.5 | 27.0, 27.1, 27.1 | 11 | 27.0 |
| Launch, 480 × 1 | 9.7, 11.4, 14.5 | 18.2, 23.5, 25.3 | | 31.5, 31.5, 31.6 | 32.5, 32.5, 32.5 | 12 | 32.5 |
| Power cut, 48 × 1 | 11.5, 13.2, 14.1 | 17.0, 18.6, 19.9 | 25.4, 25.4, 25.5 | 20.9, 21.1, 21.1 | 27.4, 27.4, 27.4 | 13 | 27.4 |
| Power cut, 48 × 4 | 11.1, 12.2, 13.2 | 20.0, 20.3, 22.9 | 27.1, 27.1, 27.6 | 27.7, 27.8, 27.8 | 32.8, 32.8, 32.8 | 13 | 32.8 |
| Power cut, 480 × 1 | 14.6, 16.4, 21.4 | 22.3, 28.3, 38.1 | 39.9, 40.0, 40.6 | 50.5, 50.6, 51.0 | 53.7, 53.7, 53.7 | 16 | 86.3 |

The limit of a start is the median import and one step. Imports took over twice as long as on the fourth table's 48 machines, so those starts cannot be compared with these.

| The median machine, until that step ended | In passes | Processors busy | Sent | Disk | Otherwise it waited for |
|---|--:|--:|--:|--:|---|
| A quarter lost, 48 × 4 | 0.8 s | 2.8 s | 22 MB | 0.01 s | a second of silence, and the connect |
| A quarter lost, 480 × 1 | 0.8 s | 3.2 s | 8 MB | 0.01 s | the connect |
| Launch, 48 × 1 | 3.2 s | 13.2 s | 17 MB | 0.07 s | the slowest machine's imports and warm-up |
| Power cut, 48 × 4 | 7.1 s | 54.9 s | 121 MB | 0.10 s | the same, and the replay |
| Power cut, 480 × 1 | 6.5 s | 15.7 s | 33 MB | 0.05 s | the slowest machine, and the connect |

- **Launches did not change.** At 48 × 1 they took 30, 21, 21 and 20 s, against 31, 22 and 20 under ddc3bae7, and 16 to 23 for the plain loop. At 48 × 4 they took 27 and 25 s, and the plain loop 27. At 480 they took 35, 47 and 33 s, and the plain loop 21. The slowest of those began without 35 groups, which were there after 52 s.
- **A slow machine.** At 480 one became 60% slower, and steps took 2.6 s. The leader swapped it after ten steps, when it had cost 7.0 s against a price of 6.4. The swap's step took 7.0 s, and the next 2.0.
  At 48 × 4 one that was 30% slower hid among machines that were often slower still. It had cost only 1.5 s when its group sat out, 17 delayed steps later. The leader swapped two other machines before that.
- **With short steps** the leader swapped three machines in each run, and evicted none for a short delay. With those swaps a full batch took 340 and 387 ms, against 635 and 513 for the flat plain loop.
- **No power cut lost a step.** At 48 × 1 the replay of 19 steps took 4.6 s with the pass that is compared with the log, so at most 0.16 s a step. The simulator had promised 0.07. The cut at 48 × 4 had 10 steps to replay.
- **[The replay along trees](a-replay-along-trees.md) holds at 480.** Seven steps took about a second, where the fourth table had 23 s for nine. Another cut struck just after a run's last step. Its 14 steps were replayed and saved in 1.7 s.

### What breaks: every worker meets at the first one

At 480 the leader evicted five healthy workers for broken links: one after the loss of a quarter, one in a launch, and three in a row after a power cut. All came back.
**Four of them were the first worker of the lane, and the fifth's broken link led to it.** After the power cut each successor in that slot was evicted in its turn, and three steps took 8 to 10 s.

Every connect meets at the first worker's store, and a connect that is late makes all workers test their path to that store. So the one worker has 479 peers, where the exchange gives it under 50.
On these machines a first packet to a new peer can take seconds if many are sent at once. That fits the evictions, but we have not tested a fix.
The same connect makes a change dear whenever the stages are cut anew: a return or a swap cost the others up to 7 s, and the loss of a quarter 27. A single kill keeps its connections, and cost nothing that we could measure.

The fourth table's three evictions may have had this cause too, and not the replay that we then repaired. Its records do not say.

## The weights

In each of the 25 runs, every worker's sample matched one process of plain PyTorch within 5e-6 after every step. One lost batch would have shown as 1e-4 or more.

## The planner

We gave the planner `crates/plan/tests/projection/many_machines.toml`, without its five keys for an earlier version, with links of 1.08 Gbit/s and with each shape's sizes and plain step.
It projects 95.6% for 48 × 1, 96.0% for 48 × 4 and 96.1% for 480 × 1. The first is at the top of what we measured, and **the others are 7 to 10 points too hopeful**. Even the low end of their ranges, 90%, is too high.
It charges a hop a round trip, where here each hop waits for the slowest machine. We have not changed the model, since we cannot tell how much of that a cluster of GPUs has.

## What stands in the way

These are the rows that are over twice their limit, and the largest losses of a step.

| Row | Against the limit | What stands in the way |
|---|--:|---|
| A quarter lost, 480 | 24 times | 27 of the 29 s are the connect at one store. Workers would have to meet team by team, or get their peers' addresses from the leader. |
| A quarter lost, 48 × 4 | 3.4 times | A second of silence, and then 2.5 s in which the survivors connect anew. Eight groups were back after 7 s. The last three got machines that had been killed or swapped out before, and came back one by one. |
| Power cut | 2.1 to 3.4 times | The last worker is warm 6 to 23 s after the median one has its imports. The connect and the restore follow the warm-up, and at 480 the connect takes 11 s. |
| Launch | 2.1 to 2.7 times | The same wait for the last warm-up, 11 to 16 s, and a connect of 1 to 6 s. |
| Short steps | 2.7 times | The last pass ends 80 ms after the median one, on a machine that its hypervisor has stalled. Each hop of the exchange and of the commit then waits for such a machine, 130 ms in all. |
| An ordinary step | 1.1 to 1.6 times | The commit waits 50 to 150 ms for the last worker's exchange and vote, where the plain loop lets each worker go on by itself. With four ranks on four cores, the exchange also competes for processors. |
