# Where the time goes: the second table

This is commit 19ba6b09, after the work on speed, in turns with 32029722 of [the first table](the-first-table.md).

**On one site a step of 48 groups has not become faster.** It keeps 94 to 95% of the fastest plain loop, where the old commit keeps 96% on the same machines.
**Between two sites, zones raise the share from 42% to 74 and 84%.** Launches and recoveries still take three to five times their limits.

## The questions

One machine cannot hold 48 groups with links, disks and processors of their own. So we borrowed 56 machines for 25 minutes, to ask:

1. At 48 groups, what did the work since the first table gain or lose, in a step and after a kill, with a slow worker and after a power cut?
2. Does `spareline profile` agree with the benchmark's probes there?
3. With two sites of 24 groups, how near to a plain loop that adds up within each site first is Spareline, with zones and without?

## The machines

The sizes, the settings, the count of the limit and [what such machines cannot show](the-first-table.md#the-machines-and-what-they-cannot-show) are those of the first table. **They are CPU machines, whose compute is modelled by sleeps, and their traffic goes through tunnels.**
The median link carried 129 MB/s (the worst 57), a round trip took 1.5 ms (4.8), and a sync of 1 MiB 1.9 ms (9.0).

**These machines were noisier than the first table's.** Hypervisors took up to 50 core-seconds from single machines within ten steps, and the unchanged plain loop took 1,880 ms where it had taken 1,745. So compare only within this page.

## A step without faults

Each figure is one run's time for a batch of every group, in milliseconds, over 12 steps at 48 × 1 and 10 at 48 × 4. There was time for only two turns and one.

| System | 48 × 1 | 48 × 4 |
|---|--:|--:|
| The limit | 1,682 | 1,685 |
| Direct, the fastest plain loop | 1,883; 1,880 | 2,784 |
| 32029722 | 1,957; 1,968 | 2,650 |
| **19ba6b09** | **1,976; 2,004** | **2,959** |
| 32029722's share of direct | 96.2%; 95.5% | 105% |
| 19ba6b09's share of direct | 95.3%; 93.8% | 94% |

The new commit was slower in all three turns. These runs cannot tell that from noise: in the two runs with a kill below, the old commit's median step was the slower, with 2,054 ms against 1,963.
At 48 × 4 hypervisors took 408 core-seconds under the new commit and 314 under the old, and each evicted one worker of the same slow machine. The 105% is no gain.

Each cell has the milliseconds until half, 90% and the last of the workers had finished the phase. The 48 × 1 columns are of the worse turn.

| Phase | 48 × 1, typical | 48 × 1, slowest | 48 × 4, typical | 48 × 4, slowest |
|---|--:|--:|--:|--:|
| Pass | 1532, 1617, 1761 | 1533, 1610, 1774 | 1600, 1804, 2199 | 1593, 1799, 3135 |
| Exchange | 1897, 1899, 1918 | 2225, 2227, 2244 | 2589, 2625, 2723 | 4146, 4208, 4252 |
| Sum on disk | 1900, 1915, 1927 | 2228, 2232, 2233 | 2625, 2715, 2741 | 4209, 4287, 4292 |
| Update begun | 1961, 1963, 1970 | 2319, 2321, 2324 | 2737, 2741, 2755 | 4281, 4284, 4340 |
| Step ended | 1966, 1974, 2004 | 2324, 2327, 2339 | 2745, 2754, 2798 | 4293, 4304, 4574 |

| The median worker's step, in ms | 48 × 1 | 32029722 | Direct | 48 × 4 | 32029722 | Direct |
|---|--:|--:|--:|--:|--:|--:|
| Computing: the modelled pass | 1,488 | 1,488 | 1,488 | 1,486 | 1,486 | 1,486 |
| Computing: the rest of the pass, and the update | 49; 49 | 54; 53 | 55; 52 | 122 | 122 | 142 |
| Waiting for the last worker's pass | 208; 229 | 219; 192 | 244; 227 | 598 | 442 | 893 |
| Sending and receiving after that | 155; 136 | 129; 143 | 87; 85 | 391 | 516 | 122 |
| Waiting for the last exchange, the disks and the commit | 38; 64 | 41; 45 | 0 | 148 | 67 | 0 |
| Beside these: processors busy | 501; 518 | 506; 530 | 408; 409 | 1,536 | 1,450 | 1,291 |
| Beside these: 17 MB at the link's rate | 130 | 130 | 129 | 133 | 133 | 132 |
| Beside these: disk busy | 2 | 2; 1 | 0 | 2 | 2 | 0 |

From the last exchange to the update, the new commit's runs on one site typically took 13, 42, 17, 16 and 14 ms, and the old one's 19, 13, 11 and 15. We do not know the cause of the 42.
The work on the gradient log and on checksums has little to gain in this shape, which has 32 tensors and a disk that is busy for 2 ms a step.

**Why the last were last.** At 48 × 1 the last pass had 55 and 136 ms more work than the median, and ran 152 and 83 ms over its modelled time. At 48 × 4 it had 21 ms more work and ran 656 ms over.
The machines that were most often last had lost 17 to 50 core-seconds to their hypervisors, and the median machine 1 to 4.

## Faults

Each cell has the seconds from the fault until half, 90% and the last of the workers were done, at 48 × 1. The limits are the first table's. We struck no faults at 48 × 4, and only the kill under the old commit.

| Event | Imported | Warmed up | Replayed | Connected | Step ended | Limit | All 48 groups |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kill | | | | 2.1, 2.2, 2.2 | 2.4, 2.4, 2.4 | 0.9 | 6.7 |
| Kill, in a short run | | | | 2.3, 2.5, 2.5 | 3.1, 3.1, 3.2 | 0.9 | the run ended first |
| Kill, likewise, 32029722 | | | | 1.3, 1.8, 1.9 | 2.6, 2.6, 2.7 | 0.9 | the run ended first |
| Launch | 4.3, 4.9, 6.6 | 18.8, 19.8, 22.6 | | 24.8, 24.9, 24.9 | 25.5, 25.5, 25.6 | 5 | 25.5 |
| Power cut | 4.7, 5.8, 6.2 | 19.6, 20.4, 20.7 | 25.3, 25.3, 25.3 | 24.6, 24.7, 24.7 | 28.7, 28.7, 28.7 | 7 | 28.7 |

| The median machine, until that step ended | In passes | Processors busy | Sending | Disk | Otherwise it waited for |
|---|--:|--:|--:|--:|---|
| Kill | 0.8 s | 0.9 s | 0.1 s | 0.01 s | the connect |
| Launch | 14.4 s | 6.1 s | 0.1 s | 0.04 s | the last machine's warm-up |
| Power cut | 15.9 s | 9.8 s | 0.3 s | 0.12 s | the restore, a replay of 12 steps, and a repeated pass |

- **After the power cut** nobody connected again once the replay had ended. The first step took 3.4 s from there, where the first table has 4.7 s. Group 0 was last by 1.5 s, because it repeats what follows the last step. No committed step was lost.
- **A worker that was 30% slower** was evicted after five steps, which took 2,049 ms against the run's median of 1,976. Two batches were lost. The leader evicted no healthy worker at 48 × 1.
- **Launches** without faults took 23.8 and 21.9 s, against the old commit's 23.7 and 25.1 s and the plain loop's 7 s. The last machine to warm up was one of the few slow ones.

## Two sites

Each site had 24 groups of one rank. They were 20 ms apart and joined by 500 Mbit/s, with the coordinators and the store in the first.

| System | Steps timed | A batch of every group, in ms | Share of the site-first loop |
|---|--:|--:|--:|
| The limit, which leaves out the link between the sites | | 1,686 | |
| A plain loop that adds up within each site first | 10 | 1,962; 1,876 | |
| **Spareline with `SPARELINE_ZONE`** | 10 | **2,347; 2,550** | **84%; 74%** |
| Stock DDP with one bucket | 3 | 3,994 | 49% |
| Direct | 3 | 4,630 | 42% |
| Spareline without zones | 4 | 4,686 | 42% |

Stock DDP is the best plain loop that the benchmark has for this network, and beating it would say little. So we changed a copy of `direct` for these runs, which is not in the repository.
For each of four buckets, which overlap, it makes an all-to-all within the site, swaps the summed block with one peer in the other site, and makes another all-to-all within the site.

| Typical step, in ms | Zones, first run | Zones, second run | Site-first loop, second run |
|---|--:|--:|--:|
| Pass: half, 90%, last | 1532, 1635, 1776 | 1531, 1640, 1819 | 1532, 1653, 1792 |
| Exchange | 2210, 2215, 2261 | 2354, 2357, 2377 | 1865, 1872, 1889 |
| Step ended | 2289, 2294, 2321 | 2424, 2431, 2470 | 1870, 1877, 1903 |
| Sending and receiving after the last pass | 434 | 535 | 73 |
| Waiting for the last exchange, the disks and the commit | 75 | 66 | 0 |
| Beside these: processors busy | 994 | 1,107 | 610 |

The slowest steps with zones took 2,969 and 3,235 ms, and each was the first that was timed. The last passes were again those of robbed machines. No worker was evicted, with zones or without.

## The profile

This is from the run with faults, before the kill.

```text
12 steps from step 4 on 48 workers, in ms: a typical one took 1917.3, and the slowest, step 11, took 2383.6

FINISHED BY      HALF    90%     LAST    SLOWEST STEP: HALF  90%     LAST
previous update  5.4     10.5    18.4    5.9                 13.3    47.1
batch loaded     5.6     10.7    18.7    6.0                 13.5    47.2
pass             1543.0  1655.0  1766.0  1539.4              1718.0  1938.5
checks           1550.9  1658.5  1770.3  1550.9              1721.2  1945.8
exchange         1882.2  1886.8  1894.5  2233.1              2292.3  2369.6
vote             1883.0  1888.3  1894.5  2233.4              2292.3  2372.1
sum on disk      1885.4  1895.6  1896.7  2236.2              2251.6  2408.9
commit heard     1921.4  1924.5  1925.5  2383.9              2386.3  2420.7

THE MEAN WORKER  TIME    SHARE  ON WHAT
computing        1572.3  78.6%  the pass 1557.5, the update 6.6, checks 4.2, the script's declared work 4.0
sending          156.9   7.8%   the exchange 156.9
disk             0.7     0.0%   the gradient log 0.7
waiting          271.2   13.6%  the data loader 0.2, slower groups 219.0, the last vote 34.8, the coordinators 17.2

a sync of the gradient log took 4.6 on average, and 51.4 at most, in g6r0
the latest connection between the groups took 891.5 on average, and 1100.1 at most, in g43r0

LAST HOST  MACHINE  STEPS  SLOW IN   DELAY A STEP
m27-0      m27      2      pass      143.7
m14-0      m14      3      pass      80.7
m30-0      m30      1      pass      191.1
m47-0      m47      1      exchange  84.8
m42-0      m42      1      pass      76.8
```

**It agrees with the probes.** They give step 11 as 2,383 ms, with the pass at 1539, 1715, 1912, the exchange at 2226, 2285, 2334 and the update at 2378, 2383, 2418.
That is within 8 ms for half and 90% of the workers, and within 36 ms for the last. The profile counts from the commit, and the probes from the median start of the pass.
The probes find the same five machines last, in as many steps. Their typical step is 1,950 ms, but they leave out step 4.

## The weights

In all 19 runs, each worker's sample matched one process of plain PyTorch within 5e-6 after every step. One lost batch would have shown as 4e-4 or more. The replicas' samples and their final digests were identical.

## What stands in the way

1. The warm-up. Passes take 14 to 16 s of every launch and power cut, as before.
2. Gloo's connect after each change of groups, which is most of what a kill costs beyond its limit.
3. The exchange's tail. It is 1.6 to 1.8 times the plain loop's at 48 × 1, and three times at 48 × 4.
4. That tail between two sites, which is five to seven times the site-first loop's. Each stage still waits for a message from every group, so a bucket waits for four crossings. We have not measured how much of the tail that explains.
