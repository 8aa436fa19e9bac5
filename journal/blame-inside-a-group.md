# Blame inside a group

2027-01-01

**The problem.** On a model of CUDA and NCCL, a slow GPU got its healthy neighbour replaced about half the time, in
groups of two. The detector compared how long each rank had been blocked and how many collectives it had launched.
On NCCL neither a launch nor a wait blocks the caller, so all ranks looked alike. With 512 ranks, guessing would
use up the spares.

Everything on this page comes from that model, or from the simulator. No time here is a GPU's.

## Where the evidence comes from

| Source | Why not, or why |
|---|---|
| NCCL's flight recorder | It has started and completed counts, but says nothing of a slow GPU, which completes everything. It is private, and belongs to a backend that we replace at each fault. |
| `Work.is_completed` | A synchronous collective has no `Work`, and completion does not show who came last. |
| **An event before and after each launch and each wait** | It gives the two figures that a CPU host reports already, so the leader needs no second set of rules. |

A thread polls the events every 10 ms. The time that a rank has been blocked is therefore a sample. We project an
error of about 0.1 s in a step of 5 s, against the 1.25 s from which a group counts as slow.

At first only synchronous collectives and waits were marked. But with one hardware queue, an asynchronous send
holds up the stream before it reaches any wait, and that healthy rank would seem to be computing.

## Which rank

The old order put first the rank that was not blocked at the latest heartbeat. That finds a hung rank, but not a slow
one: it spends some of its time in collectives, and each healthy rank some of its time between two. It blamed
rank 2 of four for rank 3's slow GPU, and among 512 some healthy rank is always between two collectives.

All ranks of a group are equally late. A healthy one has spent that lateness waiting, and the one at fault has not. So
the first question is now whether a rank has waited longer than the same rank of the finished groups, by at least half
of its lateness. Comparing with the same rank allows for the stages of a pipeline, which always wait unequally.

## When all have waited

A dead path, or a GPU that hangs inside a collective, leaves no rank different. The leader must still evict the group,
and the log needs a host to name. That guess has a cause of its own, `Stuck`, which costs no slot, and which is taken
back when a mate is blamed. What follows tells the cases apart:

- The group aborts its collectives, which frees every healthy rank. The one that stays stuck is replaced. For this
  reason a wait for the device gets no deadline of its own: the abort is its way out, and outlasting it is the evidence.
- The next rendezvous runs a warm-up pass, which needs every path that a step does. Once all ranks are stuck at the same
  time, they run [the lanes' probe](one-order-of-launch.md#finding-a-dead-path). One stuck rank is not enough, because it
  may be waiting for a mate that compiles.

We chose against probing in the stuck pass itself, because every other group would wait for that.

A group that cannot be given a spare probes again and again, and each result is logged. Logging it only once, as for
other lasting faults, would leave the ranks waiting for a new rendezvous after the path had healed.

## What the tests found besides

- **A standby that never caught up.** A host is late once and keeps its slot. Its GPU was so slow that each update took
  3.1 s, just inside its limit, while the run took a step every 1.5 s. It made progress, so nobody blamed it, and the group
  stayed out for the three minutes that the test waited. Such a standby is now replaced.
- **A hung GPU that passed for a dead path.** It hung during the exchange, and the probe found the path between two groups
  broken. The leader chose the healthy end. Each host now checks first that its own stream has come out of the abort.
- **A stall of over 30 s.** A hung GPU held up every pass through two redos, and only then did its clock start. A straggler
  had just widened the margin to its bound of 20 s. Time that a step has lost before a redo now comes off that bound.
- **A group that restarted for nothing.** A host lost its slot and later got it back. The group then had exactly its first
  processes again, and rank 0 still held their first request to run set-up together. A process now remembers every
  set of members that it has met. A spare that prepared to replace a slow host saw the same request, and started over
  without end, so only members look for one now. Both could happen on CPUs too.
