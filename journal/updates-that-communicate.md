# Catching up when the optimizer communicates

2027-01-01

**Problem.** A rank that rejoins copies the state in chunks while the run goes on, and applies each
committed step alone, also to a state of which it has only a part. A sharded Muon orthogonalizes whole
matrices, so its update is a series of collectives. It used to be refused.

| Option | Verdict |
|---|---|
| Pause the run while the group resyncs | Simple, but all groups would then wait for every fault. |
| Send the results of the update's collectives along with each sum | A rank receives whole matrices in them, which is many times its own gradient. |
| Resync each rank as before, and apply steps when the others can | The ranks get different steps. The one that is behind needs a step that the others have left. |
| **Meet first, then resync all ranks at once, and apply steps only together** | Chosen. |

We built only the last, so the other verdicts are reasoning and not measurement.

The leader calls the rendezvous as soon as every rank has built its model. A rank does not resync before
that, so the healthy ranks do not copy the state again and again while a spare starts. The rendezvous
ends on all ranks at the same moment, and each then asks for the state in one piece. They almost always
get the same step. Before each update they vote on whether they did, in a TCPStore and not in a
collective, because a rank that is already current has no update to enter. If they did not, all drop the
state and ask again at the same moment. The vote is numbered by attempt and not by step. Otherwise a
rank that is one step behind would time out one step earlier, and stay one step behind for ever.

An all-reduce before and after the update makes sure that no rank keeps a result that another has
abandoned.

**The price.** A fault resyncs the whole group and not one rank, and a piece must arrive within the few
steps of sums that a host keeps. A spare cannot follow the run before it has the slot, so a drain takes
the group out. The simulator does not model this mode; real processes test it:

```sh
FULL_FAULTS=1 pytest python/tests/test_mesh.py -k muon
```
