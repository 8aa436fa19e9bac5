# Where the time goes: the third table

This is commit 8f5af4c7, with sparse stages, standing connections, the ring, one warm-up pass and the rule of cost.

**A kill at 48 groups now costs 1.4 s, where it cost 2.4 to 3.1, and a launch takes 15 to 17 s, where it took 22 to 26. Two sites keep 89 and 90% of the best plain loop, where they kept 74 and 84.**
An ordinary step on one site keeps 94 to 99%, which these machines cannot tell from the 94 to 95% of [the second table](the-second-table.md). At 192 groups the run survives a kill, but keeps only 74%.

## The questions

1. At 48 groups, what have sparse stages, the ring and the shorter commit gained in a step, on one site and on two?
2. What do a launch, a kill, a slightly slow worker and a power cut cost now?
3. At 192 groups one kill used to stop the run. Does it still?

We borrowed 56 machines for 18 minutes, and 200 for 9. The sizes, the settings and the count of the limit are those of [the first table](the-first-table.md#the-machines-and-what-they-cannot-show).
**They are CPU machines, whose compute is modelled by sleeps, and their traffic goes through tunnels.** The median link carried 144 MB/s (the worst 45), a round trip took 1.8 ms (8.5), and a sync 2.3 ms (11.5).
We did not run the earlier commit on these machines, so each comparison with the second table includes a change of machines.

## A step without faults

Each figure is one run's time for a batch of every group, in milliseconds, over 10 to 12 steps. Spareline and the plain loop took turns.

| Shape | Limit | Fastest plain loop | Spareline | Share |
|---|--:|--:|--:|--:|
| 48 × 1 | 1,684 | 1,796; 1,829 | 1,897; 1,854 | 95%; 99% |
| 48 × 4 | 1,687 | 2,832 | 3,002 | 94% |
| 48 × 1 in two sites, 20 ms apart and joined by 500 Mbit/s | 1,688 | 1,929; 1,920 | 2,154; 2,155 | 90%; 89% |

Each cell has the milliseconds until half, 90% and the last of the workers had finished the phase, in a typical step of the first turn.

| Phase | 48 × 1 | 48 × 4 | Two sites | 192 × 1 |
|---|--:|--:|--:|--:|
| Pass | 1532, 1624, 1709 | 1639, 2039, 2422 | 1543, 1675, 1787 | 1544, 1670, 2044 |
| Exchange | 1838, 1847, 1853 | 2887, 2925, 2968 | 2037, 2045, 2067 | 3321, 3431, 3593 |
| Sum on disk | 1839, 1843, 1846 | 2906, 2972, 2977 | 2029, 2041, 2066 | 3342, 3481, 3525 |
| Update begun | 1863, 1865, 1870 | 2987, 2997, 3014 | 2097, 2102, 2118 | 3641, 3649, 3722 |
| Step ended | 1869, 1878, 1892 | 2996, 3016, 3103 | 2103, 2121, 2146 | 3649, 3662, 3800 |
| The slowest step | 2,118 | 3,377 | 2,356 | 13,484 |

| The median worker's step, in ms, with the plain loop's in brackets | 48 × 1 | 48 × 4 | Two sites | 192 × 1 |
|---|--:|--:|--:|--:|
| Computing: the modelled pass | 1,488 | 1,486 | 1,486 | 1,487 |
| Computing: the rest of the pass, and the update | 51 (54) | 161 (209) | 63 (59) | 65 (60) |
| Waiting for the last worker's pass | 177 (176) | 783 (929) | 244 (227) | 499 (595) |
| Sending and receiving after that | 129 (45) | 465 (191) | 250 (126) | 1,277 (1,110) |
| Waiting for the last exchange, the disks and the commit | 25 | 101 | 61 | 320 |
| Beside these: processors busy | 445 (399) | 1,580 (1,429) | 911 (681) | 1,466 (1,121) |
| Beside these: disk busy | 8 | 2 | 3 | 3 |

In the second turn at 48 × 1, sending took 104 ms against the plain loop's 79, and the commit 44.

**Why the last were last.** At 48 × 1 the last pass had 178 ms more work than the median. At 48 × 4 and at 192 it ran 798 and 381 ms over its modelled time.
The machines that were most often last there had lost 50 to 112 core-seconds to their hypervisors.

## Faults at 48 groups

Each cell has the seconds from the fault until half, 90% and the last of the workers were done. Each row is one event.

| Event | Imported | Warmed up | Replayed | Connected | Step ended | Limit | All groups |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kill, 48 × 1 | | | | 0.4, 0.5, 1.4 | 1.4, 1.4, 1.4 | 0.9 | 5.2 |
| Kill, 48 × 4 | | | | 0.6, 0.7, 0.8 | 2.0, 2.0, 2.1 | 0.9 | 18.9 |
| Launch, 48 × 1 | 3.4, 4.5, 5.6 | 12.8, 13.1, 13.1 | | 14.5, 14.6, 14.6 | 15.3, 15.3, 15.4 | 5 | 15.2 |
| Launch, 48 × 4 | 3.9, 5.1, 5.5 | 15.2, 15.5, 18.1 | | 19.1, 19.6, 19.6 | 22.9, 22.9, 23.0 | 5 | 22.9 |
| Power cut, 48 × 1 | 4.8, 6.1, 6.7 | 9.3, 10.9, 13.4 | 22.6, 22.7, 22.7 | 22.7, 22.7, 22.8 | 25.9, 25.9, 25.9 | 7 | 25.9 |

| The median machine at 48 × 1, until that step ended | In passes | Processors busy | Sent | Disk | Otherwise it waited for |
|---|--:|--:|--:|--:|---|
| Kill | 0.8 s | 0.6 s | 17 MB | 0 | the connect and the exchange |
| Launch | 6.5 s | 6.6 s | 17 MB | 0.09 s | the groups that ran the script's checks |
| Power cut | 4.7 s | 14.5 s | 44 MB | 0.24 s | the last machine's warm-up, and the replay |

- **The kill** struck in the middle of a pass, so 0.8 s of its time is the rest of that pass. We did not find out why the group of four stayed out for 19 s.
- **The power cut** lost no step. It replayed 44 steps in 9 s, where the second table's replayed 12, so the totals do not compare. A replayed step takes 0.2 s, which is far above its limit.
- **A worker that was 20% slower** was swapped after 13 steps, and the next step had 47 groups. The uneven batches hid most of its delay, so it had cost 1.3 s by then.
- **At 48 × 4** the leader also swapped two of the machines that their hypervisors robbed most. Each swap made one step take 5 s, which is more than the 1 and 2 s that the leader had expected.
- **Our first launches took 27 and 28 s**, and 40 s at 48 × 4. The benchmark gave each machine's script its own folder as an argument. Arguments are inputs of the script's checks, so every worker ran all of them.
  The benchmark now gives all machines the same arguments. A real job whose arguments differ between machines gains nothing at its first launch.

## 192 groups

Each machine had two cores, and hypervisors took 24 core-seconds from the median one during the run. We did not measure the links, so there is no limit.

| | Spareline, 26 steps with a kill | The plain loop, 6 steps |
|---|--:|--:|
| The median step | 3,651 ms | 3,252 ms |
| A batch of every group, with all stalls | 4,472 ms | 3,308 ms |
| Launch | 28.8 s | 29.9 s |

The kill no longer stops the run. The survivors had connected after 0.8 s, and that step took 4.3 s against the usual 3.7.
But **the leader evicted a worker that we had not touched nine times**: six times for 0.7 s of silence, once because it did not abort in time, and twice for broken links. Several of them were on the most robbed machines, and we did not check the others.
Those stalls took the share from 89% to 74%. The plain loop simply waits for such machines.

All 30 steps were committed and stored. Our time limit then ended 135 launchers as they were exiting, so the report calls that run failed. We checked its weights without those records.

## The weights

In all 14 runs that train, each worker's sample matched one process of plain PyTorch within 4e-6 after every step. One lost batch would have shown as 4e-4 or more.

## What stands in the way

1. The heartbeat limit of 0.7 s. On machines that stall for a second, silence is evicted at a price that the rule of cost would not pay for lateness.
2. The exchange's tail. It is 1.3 to 2.9 times the plain loop's, and we do not know why. The processors are busy 4 to 35% longer than under that loop.
3. The wait for the last exchange and the commit: 25 to 44 ms at 48 × 1, and 320 ms at 192.
4. The replay, at 0.2 s for a step that takes 7 ms to apply. It still needs a round of the log for each step.
5. The launch. Its longest path has four passes, and then the connect.
