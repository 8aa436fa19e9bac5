# What the drills lose

2027-01-08

**Problem.** `one-group.toml` had fallen from 92 to 93% at 51cc3b88 to about 90% at bbd3c4f0, and `cascade.toml` from 90% to 85%. The targets are 94% and 92%.

    spareline drill scenarios/one-group.toml --dir run
    python3 experiments/stalls/losses.py run

We ran shorter forms with the same faults, on a VM with 32 AMD EPYC cores: `one-group.toml` with all times halved, and `cascade.toml` in 38 s. Their stalls and absences thus count at least twice as much as in the whole drills. Each figure is one run, in points.

| Drill | Commit | Goodput | Lost by the usual step | By stalls | By absences |
|---|---|--:|--:|--:|--:|
| `one-group.toml` | 51cc3b88 | 90.95, 90.11 | 4.83, 5.14 | 2.80, 3.34 | 1.42, 1.42 |
| | bbd3c4f0 | 90.35 | 5.64 | 2.59 | 1.42 |
| | fcbdf770 | 91.05, 91.14 | 4.62, 4.95 | 2.84, 2.41 | 1.49, 1.49 |
| | 5a343bfb | 92.23 | 5.14 | 1.74 | 0.90 |
| `cascade.toml` | 51cc3b88 | 83.18 | 2.69 | 2.25 | 11.88 |
| | fcbdf770 | 80.67 | 2.39 | 3.67 | 13.28 |

The two runs of `cascade.toml` differ in which host was the joiner when that was killed, and in a kill that fell into an exchange. During the runs of the other two commits the VM was starved of CPU, so they show nothing about speed.

## Which fixes had cost the points

Our guess was the check of a group that returns. But the simulated workload has no script, and gets no such check. At bbd3c4f0, stalls and absences were as before, and only the usual step was longer: by 1 to 2 ms on this VM's quick disk.
Two fixes put work into that step. a1a68875 made a commit wait for the sync of its sum, and a1726d1f for a copy on another machine. A slower disk would explain the rest, but we have not run those commits by themselves.
[Sums that trail their commit](sums-behind-the-commit.md) had already won that back.

## What was won since

| Change | By itself, in `one-group.toml` |
|---|---|
| A silent host holds up a step only for what a wrong eviction would cost, here 0.21 s | 0.14 s less for each of two faults: 0.4 points of the whole drill |
| A spare takes a silent host's slot as soon as it could be ready first | Two steps of absence in place of six, twice: 0.3 points |
| A silent host is evicted when its gradient is due, and not when the step is | Nothing here. In `cascade.toml` the second exchange had cost 0.47 s, for a pause during the pass. |

PyTorch keeps its 0.35 s, since a wrong eviction also costs it a communicator and a trial. No healthy host was evicted in any run, and that includes 432 hosts on the starved VM, because long gaps between heartbeats raise the limit.

## What is left

From these parts we project 93.5% for the whole of `one-group.toml`, and about 90% for `cascade.toml`. Neither has been run in full since.

- In the first, 5 points are the 11 ms that a step takes beyond its ideal: the update, the exchange and the commit of 32 hosts on 32 cores. A paused leader costs 0.24 s, a paused group 0.19 s, and a hang 0.17 s and six steps of its group.
- In the second, a resync of 96 MB at 100 Mbit/s takes 4.7 steps. Four returns and a killed joiner thus cost about 26 batches, or 5.8 points, and the usual step costs 2.5. That is 91.7% before any stall.
  Only spares that already have a rank's state could do much better. Each would fetch every sum, and we have not built that.

## Whole runs

bbd3c4f0 and fa7fec6f in turns, with each drill on 12 of a VM's 32 cores. Other guests took some of its CPU time.

| Goodput in percent | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|--:|--:|--:|--:|--:|--:|
| `one-group` | 91.3 | 83.6 | 88.8 | 90.5 | 89.2 | 92.7 |
| `cascade` | 84.7 | 88.0 | 85.0 | 89.1 | 84.4 | 90.1 |
| Seconds that the VM waited for its CPUs | 6 | 225 | 32 | 28 | 21 | 0.3 |

`cascade` has gained about 4 points. `one-group` follows the VM's wait, so these runs show no gain there. Both miss their targets, of 94 and 92%.
