# A worker talks only with its partners

**The problem.** [Zones](adding-up-zone-by-zone.md) cut the bytes on an uplink, but each stage was still an all-to-all of the whole lane. Gloo and NCCL exchange an empty message for an empty block.
So every worker connected to every group, and a bucket waited for four crossings between two sites. In [the second table](the-second-table.md) the exchange's tail there was 434 and 535 ms, against the plain loop's 73.
A run without zones had no stages at all, and its connect grew with the square of the groups: 1.5 s at 48, and 15 to 19 s at 192.

**What was built.**

- A stage is a batch of sends and receives, only for blocks that are not empty. The report and the buffers travel the ways of the all-gather.
- Ranges are fixed fractions of a slice. So a worker's *partners* do not depend on a slice's length, and are known when a round begins.
- A new run of over 16 groups is cut into teams of up to 16, which are zones in the log like any other. A worker has at most 18 partners at 48 groups, 25 at 192 and 37 at 480, or 47 with five of those out.
- NCCL connects two ranks at their first message. In a lane of over 16, Gloo now does the same: all addresses come from the store in one answer, and a worker connects to all of its partners at once.
- Over Gloo each slice takes its next step as soon as its messages have come. Before, it moved one stage each time that a later slice began, so four buckets left most stages for after the pass.
- Only its partners send the state to a returning worker.

## Figures

48 groups on one idle machine with 32 cores, with links of 1 Gbit/s, 8 MiB and 1 s of compute, over Gloo: `benchmarks/capped_links/zones.py --pods 1 --each 48 --gbit 1 --gradient-mib 8`. The weights were checked.

| | A step in ms, by run |
|---|---|
| One stage, as before | 1,153, 1,157, 1,168 |
| Four teams | 1,143, 1,142, 1,150 |
| The plain loop with two all-to-alls | 1,103, 1,110, 1,107 |

These links have almost no delay, so they do not show what two more hops cost on a real network.
In one run of 18 groups on a busy machine, all survivors had connected 0.29 s after a kill.

Two distant sites have no valid figure yet. On the idle machine the benchmark's delay line failed: the plain loop took 2.3 to 2.5 s, and neither commit of Spareline finished.
We suspect that its socket's buffer was too small there, and it now checks that. On a crowded machine all three finish, but their times are noise.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Communicators | One for the lane, which connects lazily | One for each pair. NCCL would need its buffers 40 times, and could not launch a stage as one kernel. One for each row and column of a grid. With one group out, ranges no longer line up in columns. |
| How ranges are rounded | Each edge is its exact fraction, rounded down | Equal widths, rounded up. The error adds up along the lane, so each length of slice had other partners. |
| The order under a constant batch | By the groups' numbers alone | The zones of the first step, as before: a spare or a late group changed them. Waiting for all groups before the first step: a spare still brings its own zone, and one dead machine would stop the start. |
| Two sites | Reduce-scatter and all-gather, as for any number | Swapping the partial sums, which saves a crossing. Both sites would then add, and only rounding's tolerance would notice a flipped bit in one of them. |

The constant batch pays for its promise. With up to 16 groups it now gains nothing from zones, and with more only if consecutive groups share a zone.

## What is left

- NCCL runs a lane's launches one after another, so each bucket waits for its two crossings in turn.
- With `reduction = "backend"` over Gloo a worker still connects to all others, though all at once.
- A constant batch's stand-in, and a replay by few groups, send to further workers.
