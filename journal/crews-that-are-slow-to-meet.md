# Crews that are slow to meet

2027-01-01

**Problem.** A crew that shards its model forms a process group before it can compute, and again
after each change. In the simulator and in our CPU tests that took milliseconds. With NCCL on 512
accelerators it takes seconds to a minute, which is many steps. That hid two livelocks. We saw the first
in the trace of another failure, and the second once a tenth of the seeds had meetings of 0.1 to 3 s.

1. **A follower cannot apply sums while it is in a collective.** With large gradients it may lag three
   steps. Then its state was dropped, which called off the meeting; it resynced, and began again.
2. **A handover at the quorum never ended.** The new crew was late, because it was meeting. So it was
   relieved by the next spare, and had to meet again. This failed 12 of 30,000 seeds.

| Option | Verdict |
|---|---|
| Meet first, then resync | The mates that have the state would fall behind just the same. |
| Keep more sums | Any bound is too small for some cluster, and a host's memory is budgeted. |
| Count a meeting as building the model | A crew with a broken link would then cost a quarter of an hour a try. |
| **Let the meeting outlast the state, and learn how long it takes** | Chosen. |

A host now stays in the meeting when its state is dropped, resyncs afterwards, and is still warm.
Every crew met once before the first step, and reports how long that took. The leader allows a renewed
crew in the roster twice the usual time, and one outside it three times. There is nothing to configure.

**The price.** A drain makes the whole run wait for one meeting, because a drain promises that no step
lacks the group. Where meetings are long, killing the host costs less than draining it.

**What the old cancel was for.** It freed a host whose mate had never begun, and removing it brought
that back (seed 41309: the old leader had rallied one host, and the new one waited for the other). A
host now reports that it is in a meeting, and any leader rallies the rest.

**A crew stalls as one.** When a link inside it is broken, the leader cannot see which host is at
fault, and used to blame whichever timed out first. That was the same healthy host every time. They
are now tried in the order in which they were seated. Our first order, by fewest strikes, kept
picking each fresh spare; the second did not reset the mates' clocks, and blamed one host without pause.

**Building a model** shows no progress either, and is given 100 times what the lane needed, for cold
caches. A spare that hung there kept its group out for that long. After three times the usual, a second
spare now tries as an understudy, and the first to be ready keeps the seat. Nobody is blamed for losing.

Each case is staged in `testing/sim/tests/corners.rs`. None has run on real accelerators.
