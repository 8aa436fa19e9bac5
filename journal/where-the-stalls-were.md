# Where the stalls were

2027-01-01

**Problem.** After the detector, the host and the log were rebuilt, `main.toml` lost half a point of goodput.
The two commits took turns on an otherwise idle VM with 32 cores:

    spareline drill scenarios/main.toml --seed 9101 --dir run

| Seed | 4156e9a | 645dc12 | Median step, old and new | What stood out |
|---|--:|--:|---|---|
| 9101 | 95.99% | 95.69% | 1.0758, 1.0788 s | Killing the leader stalled 543 ms (old: a few ms). The worst hang took 1.16 s (old: 1.11). |
| 9102 | 96.86% | 96.21% | 1.0778, 1.0790 s | Cutting off a host stalled 488 and 695 ms (old: 278 and 299). |
| 9103 | 95.69% | 95.14% | 1.0756, 1.0774 s | The median hang took 405 ms (old: 237), and the worst 1.15 s (old: 1.10). |

We had two guesses: that the log's [second sync](a-damaged-log.md) had lengthened every step, and that the
stalls of 1.1 s were hangs in an update, noticed a step late. Neither held up.

## The stalls

A report gives stalls by kind of fault, but not the limit that the leader waited for. So we ran the same
cluster with many more silent faults, and listed each long step beside the evidence of its evictions.

    spareline drill experiments/stalls/dense.toml --seed 1 --dir run
    python3 experiments/stalls/long_steps.py run 30

| Stall | The evidence | The cause | Now |
|---|---|---|---|
| 1,161 and 1,183 ms | `in compute for 2.15 s, limit 2.12 s` | Both hangs came within five steps of a new leader. It did not know yet how far groups differ, and allowed a whole step more. | Each commit records that spread. |
| 487 ms | `no heartbeat for 0.7 s, limit 0.7 s` | A new leader used the long heartbeat timeout for its first 3 s. | Each commit records the gaps between heartbeats. |
| 354 ms | `in compute for 1.34 s, limit 1.31 s` | This is the margin for a host that has failed before. The rebuilt detector also used it if any *other* rank of the group had. | Only the unfinished ranks count, as at 4156e9a. |
| 54 to 90 ms, four times | `no heartbeat for 1.08 s, limit 0.7 s` | A host that had long been silent was evicted only once the step was overdue. The others had sent their gradients by then, and had to send them again. | It is evicted one heartbeat interval before the step is due. |

The two hangs in an update cost 133 and 40 ms. Of the four causes, only the third was new. The others
were in 4156e9a too, and strike only if a fault falls at the wrong moment of a step or just after a new
leader. Two runs of one seed drift apart within seconds, so a single stall says little about a commit. We did
not trace the 695 ms of seed 9102.

A new leader also inherits timeouts that noise has raised, where it used to start from the minimum. A host
that has not connected to it yet still gets the long heartbeat timeout.

We then ran that scenario for 66 s with two ranks a group, on a busy machine. The longest stall was 254 ms,
with hangs three steps after each of the two changes of leader. The median stall for a paused host was 0 ms.

**No healthy host was evicted.** Old and new ran side by side on 32 cores at a load of about 60, which stood
in for the busy neighbours: `experiments/eviction/hiccups.toml` and `healthy.toml` with seeds 21 and 22, and
the hiccups with steps of 1 s and three kills of the leader, with seeds 23 to 25. Goodput differed by at most
0.2 points in each pair.

## The step without faults

**The second sync is not the cause.** A synced write of 4 KiB takes 0.13 to 0.36 ms on that VM, and a step pays for
one more of them. We left the log as it is. Moving that sync behind the acknowledgement would have brought back a
short window in which a damaged log opens as an older one.

**Stored sums cost 2 to 4 ms.** Our first run of `steady.toml` with them had a median step of 1,084.2 ms
against 1,075.4, and we blamed the wait for the sync. But the VM had been short of CPU in that run. We then
let five variants take turns from step to step, for 12 or 13 steps each, with a standard deviation of about 2.4 ms:

| The vote waits for | Median step, ms |
|---|--:|
| The sync, which is the default here | 1,081.2 |
| The write to the page cache | 1,079.6 |
| Nothing | 1,080.2 |
| The sync, of a file that was filled with zeros during the pass | 1,079.8 |
| The write, to such a file | 1,080.0 |
| No sum is stored (a run of its own, 17 steps) | about 1,077.5 |

No variant is clearly faster than the default, and each either weakens what survives a loss of power or writes
every byte twice. We kept the default.

**The rest has no peak.** We sampled only the 25 ms after each commit, with `perf record -k realtime`, in a run of
48 groups of two ranks. A host used about 1 ms of processor time there. Of that, 0.35 ms was the simulated
update, and no function of Spareline's had more than 0.01 ms. The leader's own thread was as flat. So
[the earlier account](between-two-computes.md#what-is-left) stands, and we took nothing off the step.

## The result

`main.toml` on three fresh seeds, taking turns on an otherwise idle VM with 32 AMD EPYC cores. Each pair is old,
new. The new commit also stores every sum. No run evicted a healthy host.

| Seed | Goodput, 4156e9a | 53b6b57 | Median step, ms | All stalls together, s | Longest stall, s |
|---|--:|--:|---|---|---|
| 9201 | 96.57% | 96.24% | 1,075.7, 1,077.6 | 1.09, 1.41 | 0.27, 0.28 |
| 9202 | 94.52% | 96.02% | 1,074.9, 1,076.4 | 5.01, 2.02 | 1.80, 0.52 |
| 9203 | 96.45% | 96.40% | 1,073.9, 1,077.4 | 1.57, 1.11 | 0.24, 0.22 |

The mean rose from 95.85% to 96.22%, but **the new commit is behind on two seeds of three**. The whole gain is in
seed 9202, where two hosts hung just after the leader was killed. Each step is still 1.5 to 3.5 ms longer,
which costs 0.15 to 0.3 points. In seed 9201, three hosts also fell silent late in a step, against one in the old run.
A host that falls silent early in a step now stalls the run for about 1 ms, where it was 40 to 55.
We did not measure `kestrel.toml` again.

## What we left

- A hang costs about 0.2 s: the margin of an eighth of a step, half a heartbeat interval until the report, and
  a second exchange. A leader that asked for the report would save some 50 ms a hang, or 0.07 points by our estimate.
- A hang in the first five steps of a run still costs a step. Those are the steps in which real trainers
  compile and warm up unevenly.
- The time to full strength is as it was. One group that misses one step costs 0.013 points of this scenario.
