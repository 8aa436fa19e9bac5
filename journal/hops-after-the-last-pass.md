# Hops after the last pass

**The problem.** On 48 machines the exchange ended 125 ms after the last pass, and the plain loop's after 56. The update began another 59 ms later ([the fourth table](the-fourth-table.md)).
We had [guessed](stages-side-by-side.md#the-tails-of-the-third-table) that the cause was six hops against two.

**All figures here are from five cores of a machine with a load of 50 to 85.** So we delayed every packet by 50 ms each way, and counted crossings of the network, which the load hardly changes.
`experiments/exchange_cost/tail.py` does that for the exchange alone, and `hops.py` for a whole run. No separate machines and no NCCL were timed.

## The guess was half of it

The six hops took **twelve** crossings. Gloo sends a block only once it has heard that the receive is posted. The last host posted each receive when it reached that stage, paid a round trip, and so was last again in the next.

| Nine hosts in three teams; each row adds to the one above | Hops | Until half have the sum, in ms | Until the last has | Crossings |
|---|--:|--:|--:|--:|
| Before, but with native checksums | 6 | 581 | 640 | 12 |
| A portion posts all of its receives as it starts | 6 | 439 | 450 | 8 |
| The report travels beside the all-gather | 4 | 290 | 300 | 5 |

| Whole runs of four groups in two zones, in ms after the last pass | Half have the sum | The last has | Half begin the update |
|---|--:|--:|--:|
| The plain loop, with three hops | 278 | 330 | 278 |
| Before | 621 | 656 | 875 |
| Now, two runs, one of them with a kill | 276, 284 | 278, 287 | 502, 506 |

The weights were checked. With 48 hosts on those five cores and a delay of 1 ms, the processors are the limit. The last sum then came after 304 and 305 ms before, and after 284 and 239 now, in turns.

- **The checksums of a stage** take one native call: 14 µs in place of 94, for twelve blocks of a warm 256 KiB. A portion has eight such calls.
- **A report no longer grows with the square of the lane.** Each host's row had two words for every other, so at 480 groups each worker received 3.7 MB of them, beside a gradient of 2 MiB. That is a count.

## Who learns of damage

The report had to follow the sum, because it told everybody the checksums of what had come. News from all to all takes as many hops as the all-gather.

| Option | Verdict |
|---|---|
| **Each host sends a path's checksum to its other end, behind its last block** | Chosen. The comparison is the same. A host that finds damage does not vote, and the leader has the round redone, which took 1.8 s in one run. |
| One word in each vote, which the leader adds up | Not built. It would save those messages and most of the 1.8 s, but changes the votes, the sections and the simulator. |
| The adder's checksum in the report, compared from end to end | Rejected. Every host would need the ranges of all others, and nothing would name the path. |
| An early report on NCCL | Rejected. All hosts launch in one order, so the last all-gather would wait for the gradient's hash, which now runs beside it. Over RDMA a hop costs less than that. |

The first round of a generation has the former report, and so do the 1,000 steps after any damage. So a bad path is named as before, and only its first flip costs a redo.

**We had missed the padding.** The hosts that see no damage hand their sum over, and its memory serves a later step. The packing for `bfloat16`, or for several gradients, did not clear the padding there.
A flip in it so entered later norms. A run with FSDP2, which is clipped by that norm, ended 0.005 from plain PyTorch's weights. A CPU now clears the padding in every packing, and the same kind of run has the exact weights.

## The wait for the commit is the exchange's tail again

From the last exchange until half of the updates had begun took 216 or 217 ms in the three runs above. That is four crossings and 17 ms, on a busy disk.
One step's records show the gradient log's sync, the vote, the entry to a follower and its sync, the answer and the announcement. About 4 ms were left for everything else, and nothing polls.

The fourth table agrees. Of its 59 ms at 48 × 1, 46 lie between the median exchange and the last, and 13 after the last. Two round trips and two syncs took 10 ms on those machines.
At 48 × 4 the parts are 73 and 13, and at 480 they are 160 and 43. So we changed nothing in the commit.
The two syncs cannot overlap, since an entry must not reach a follower before its sum is on a disk. The 43 ms at 480 may be the leader's 480 votes and announcements on one thread. We did not measure that.

## What stands in the way of 98%

At 48 × 1 that target leaves 35 ms beyond the plain loop, and the commit takes 13.

- **Four hops against two.** The middle two could be one, if every team added the partial sums of a small last portion. The report would still end with the fourth, so the check of the totals would have to travel with the receipts too.
- **The last host's first stage** still takes two crossings. Its receives would have to be posted before its bucket is ready.
- **Python.** The last host used 32 to 36 ms of its processors after its pass, before and now, with cold caches and the kernel's work for each packet. In a profile no part had over a quarter: posting messages, waiting for them, Gloo's thread, the report and the arithmetic.

## `link-bound` and `short` have not changed

Their lanes have one stage, and use Gloo's all-to-all. We tried single messages and early receives there, and the early report too. The variants took turns by step, in one run without saves. These are the least and the median step in ms.

| | As it is | Messages | With the early report |
|---|---|---|---|
| `link-bound`, 8 steps each | 1,435, 1,494 | 1,392, 1,494 | 1,325, 1,462 |
| The same with 32 MiB at 0.25 Gbit/s, where plain DDP took 1,861 | 1,981, 2,043 | 1,983, 2,108 | 1,970, 2,057 |
| `short`, 40 steps each | 304, 396 | 297, 400 | 296, 403 |

Neither gains more than the noise, so we dropped both. A first comparison of whole runs had shown 1,409 ms against 1,569, which was the machine's load.
The second row is the least disturbed, and is still 1.10 times DDP's ring. So Gloo's barriers and handshakes are not the cause, and [flows that end at different times](the-tail-of-the-exchange.md#what-failed) remain the guess.
`short` took over twice its usual time here, so this machine could not show a gain of a few milliseconds. [Its phases](one-sync-for-a-commit.md#what-stands-in-the-way-of-6-ms) on a quiet one put the excess outside the exchange.
