# Where the time goes: the fourth table

The runs of 48 groups are of commit 9c8a367e, and those of 480 of 90252674.

**480 groups start, train, and come through a kill and a power cut with the right weights. Their step takes 2.5 s, where the passes alone need 1.8.**
At 48 groups an ordinary step has not become faster. It keeps 90 to 96% of the plain loop, and 8de7e19a kept 93 to 95% on the same machines. A launch is 1.4 s shorter.

## The questions

One machine cannot give hundreds of groups their own links and processors, so these need many.

1. Does a run of 480 groups start, train and come through a kill? None has been tried, and at 192 the leader evicted nine healthy workers.
2. At 48 groups, what have today's changes gained against 8de7e19a on the same machines: in a step, a kill, a launch and a power cut?
3. Which process groups should 48 groups of four ranks have?

We borrowed 56 machines for 24 minutes, and 488 for 16, which made 355 core-hours. The settings and the count of the limit are those of [the first table](the-first-table.md#the-machines-and-what-they-cannot-show).
**They are CPU machines, whose compute is modelled by sleeps, and their traffic goes through tunnels.** Among the 56, the median link carried 160 MB/s (the worst 88), a round trip took 2.2 ms (5.5), and a sync 2.7 ms (4.5).

The third question stays open. Native process groups need PyTorch 2.16, and the machines' CPU build was 2.13, so that run was refused. Nothing here uses NCCL, which most of the exchange's changes are for.

## A step without faults

Each figure is one run's median step in milliseconds, over 6 to 26 steps. The runs took turns.

| Shape | Limit | Fastest plain loop | 8de7e19a | Now |
|---|--:|--:|--:|--:|
| 48 × 1 | 1,695 | 1,796; 1,760; 1,739 | 1,854; 1,899; 1,858 | 1,924; 1,952; 1,836 |
| 48 × 4 | 1,695 | 2,431 | | 2,659 |
| 480 × 1, with 2 MiB of gradient and two cores each | 1,760 | about 5,600 | | 2,472; 2,588 |

Two of the three new runs at 48 × 1 are slower than all three old ones, and the third is faster. These machines cannot tell a loss of 2% from noise.
At 480 the limit counts only the longest pass, since we did not measure the links. The plain loop is no fair baseline there: its all-to-all has 479 peers, it took 61 s to connect, and our time limit ended it after four steps.

Each cell has the milliseconds until half, 90% and the last of the workers had finished the phase, in a typical step of the first run.

| Phase | 48 × 1 | 48 × 4 | 480 × 1 |
|---|--:|--:|--:|
| Pass | 1525, 1612, 1727 | 1598, 1755, 2195 | 1533, 1626, 1831 |
| Exchange | 1852, 1878, 1898 | 2560, 2607, 2633 | 2261, 2344, 2421 |
| Sum on disk | 1851, 1862, 1874 | 2604, 2655, 2714 | 2269, 2291, 2291 |
| Update begun | 1911, 1916, 1927 | 2646, 2648, 2680 | 2464, 2477, 2545 |
| Step ended | 1923, 1927, 1963 | 2653, 2661, 2732 | 2471, 2486, 2591 |
| The slowest step | 2,262 | 4,456 | 3,795 |

| The median worker's step, in ms, with the plain loop's in brackets | 48 × 1 | 48 × 4 | 480 × 1 |
|---|--:|--:|--:|
| Computing: the modelled pass | 1,488 | 1,488 | 1,487 |
| Computing: the rest of the pass, and the update | 49 (45) | 118 (155) | 53 |
| Waiting for the last worker's pass | 202 (210) | 596 (642) | 298 |
| Sending and receiving after that | 125 (56) | 366 (147) | 429 |
| Waiting for the last exchange, the disks and the commit | 59 | 85 | 203 |
| Beside these: processors busy | 472 (420) | 1,327 (1,390) | 352 |
| Beside these: disk busy | 5 | 2 | 2 |

**Why the last were last.** At 48 × 1 the last pass had 189 ms more work than the median. At 48 × 4 and at 480 it ran 630 and 195 ms over its modelled time.
The machines that were most often last there had lost 17 to 119 core-seconds to their hypervisors.

## Faults

Each cell has the seconds from the fault until half, 90% and the last of the workers were done. Each row is one event.

| Event | Imported | Warmed up | Replayed | Connected | Step ended | Limit | All groups |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kill, 48 × 1 | | | | 0.6, 0.6, 1.2 | 1.2, 1.2, 1.2 | 0.9 | 4.9 |
| Kill, 48 × 4 | | | | 0.8, 0.9, 1.1 | 2.5, 2.5, 2.6 | 0.9 | 10.6 |
| Kill, 480 × 1 | | | | 1.0, 1.1, 1.8 | 2.4, 2.4, 2.5 | 1.0 | 8.6 |
| Launch, 48 × 1 | 3.5, 4.8, 4.9 | 12.4, 12.5, 12.6 | | 14.0, 14.2, 14.2 | 14.7, 14.7, 14.7 | 5 | 14.7 |
| Launch, 48 × 4 | 3.2, 4.7, 5.4 | 14.1, 14.3, 14.7 | | 16.1, 16.2, 16.3 | 19.4, 19.4, 19.5 | 5 | 19.4 |
| Launch, 480 × 1 | 6.6, 7.9, 9.4 | 22.3, 24.4, 27.6 | | 33.0, 33.0, 33.2 | 33.8, 33.9, 33.9 | 9 | 33.8 |
| Power cut, 48 × 1 | 5.5, 6.5, 6.8 | 14.0, 14.1, 14.2 | 18.8, 18.8, 18.8 | 18.8, 18.8, 18.9 | 22.0, 22.1, 22.1 | 7 | 22.0 |
| Power cut, 480 × 1 | 10.4, 12.2, 12.9 | 28.2, 29.7, 30.5 | 53.4, 53.5, 53.5 | 64.9, 64.9, 65.0 | 66.6, 66.6, 66.7 | 13 | 66.6 |

At 480, the limit of a start is the median import and one step.

| The median machine, until that step ended | In passes | Processors busy | Sent | Disk | Otherwise it waited for |
|---|--:|--:|--:|--:|---|
| Kill, 48 × 1 | 0.8 s | 0.5 s | 18 MB | 0.01 s | the connect and the exchange |
| Launch, 48 × 1 | 6.5 s | 6.2 s | 17 MB | 0.04 s | the groups that ran the script's checks |
| Power cut, 48 × 1 | 8.0 s | 9.4 s | 18 MB | 0.13 s | the checks and the replay |
| Power cut, 480 × 1 | 16.0 s | 10.1 s | 9 MB | 0.12 s | the replay, and five connects |

- **A kill at 48 × 1** cost the same under 8de7e19a, 1.2 s. Its launches took 15.5 to 16.0 s, against 14.1 to 14.7 now.
- **At 48 × 4** the killed worker's group was back after 10.6 s, where the third table had 19. The leader also swapped two slow machines, and left a third out. Each swap made a step take over 4 s, which is about the 2 s more that it had expected. With those and the kill, the run kept 88%.
- **The power cuts** lost no step. The one at 48 replayed 19 steps in 4.6 s, so a step still takes 0.24 s. The script's checks now run again after a cut, which is why the warm-up ends 3 to 5 s later than in the third table.
- **At 480 the leader evicted no healthy worker in training**, in 48 steps of two runs. The second run's launch took 46 s, of which 13 were the first connect.
- **The replay at 480 is what broke.** Nine steps took 23 s. In its first six seconds the leader evicted three healthy workers, one after another, for broken links. We did not find out why. The first new exchange then waited 8 s for another connect.

## The weights

In each of the 14 runs that we report and that ended, every worker's sample matched one process of plain PyTorch within 4e-6 after every step. One lost batch would have shown as 2e-4 or more.

## What stands in the way

1. The exchange's tail over Gloo, which is 2.2 to 3.5 times the plain loop's at 48 groups. It has [six hops where that loop has two or three](stages-side-by-side.md), which would explain it, but we have not tested that.
2. The wait for the last exchange and the commit: 39 to 86 ms at 48 × 1, and 203 ms at 480.
3. The replay. [Sharing a round](steps-that-share-a-round.md) did not shorten it here, and in the simulator its time is that of the holders' links. At 480 its connects fail.
4. The launch, and the start after a power cut. Their longest path has four passes, and then the connect.
