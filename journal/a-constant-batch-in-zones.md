# A constant batch in zones

**The problem.** A constant global batch promises the same bits whichever machines fail. So its order of addition [ignored zones](only-partners.md), and in the reference cluster's pods an uplink carried 10.5 gradients in place of 1.75.

| Option | Verdict |
|---|---|
| The zones of the first step | Tried before. A spare or a late group changes them, and so the bits. |
| A binary tree over the batches, with no setting | A pod of six is two or three of its subtrees, so its uplink carries two or three times as much. It would also change the bits of small runs. |
| **`groups_per_zone`: blocks of consecutive batches** | Chosen. The tree follows from the run's settings alone, and placement starts each block in one zone. |

The blocks are zones in the log like any others, so the exchange, stand-ins and replays needed no change. A zone takes a block only when it has hosts for all of it, or a pod's spare racks would begin another pod's block.
A short last block goes last for the same reason.

A test pauses, kills and cuts the power of four groups in two blocks, and demands the bits of a run without faults. The gain is only projected: see [the data guide](../docs/DATA.md#a-constant-global-batch).

**What is left.** There is one level of blocks, so pods in several sites send a partial sum each between the sites. The planner takes such a run to have no zones.
