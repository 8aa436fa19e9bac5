# Survivors keep their connections

**The problem.** Every change of the groups started a new communicator for each lane. NVIDIA has measured 1.2 to 1.5 s for that, and 1.5 to 2 s more at its first use.
Yet with 16 micro-batches nothing is on its way between the groups for most of a step, and the survivors' connections are as good as before.

**The danger.** NCCL matches messages only by their order. If one survivor has launched a send and its peer has not, the next round's receive takes the old bytes. And a fenced process may wake and send.

**The rule.** A generation that adds no host keeps the backend if each of its hosts has finished the same number of exchanges on it, and has launched nothing since.
Each host adds its claim to a counter in the store before it arrives there, so all find the same count, at the cost of two more requests. Otherwise all start a new communicator, as before.
The kept lane exchanges by [sends and receives](only-partners.md), and posts none for a rank that has left. A host that returns is never given its old rank, so a zombie's bytes have no receive to match.

| Option | Verdict |
|---|---|
| **Keep the communicator if all are idle** | Chosen. One rule serves NCCL and Gloo. |
| Keep it also in mid-exchange, and tag each message with its generation | Only Gloo has tags. NCCL's kernels that wait for the lost rank end only by a revoke, which ends the communicator. |
| A communicator for each pair, so that a fault ends only the lost worker's | The other pairs are also left with unmatched messages, since each stage waits for the one before. |
| Let the leader decide | It does not know what a backward pass has launched, and a vote would cost a round through the log. |
| Keep it only if a host has left | Built first. When the main group is lost, a second generation of the same hosts follows within 0.1 s, and started a new communicator after all. |

Tests freeze a worker before its send and just after launching it, on real processes over Gloo and on the fake GPU. They wake it, let it rejoin, and compare the weights.

## Figures

Three groups with steps of 2.1 s on the fake GPU, which was given 1.4 s to start a communicator and 2 s to connect. Three runs each, side by side on a busy machine.

| In seconds | Before | Now |
|---|---|---|
| A kill in the middle of the pass: that step | 4.69, 4.75, 4.70 | 2.09, 2.07, 2.10 |
| All groups stand, for that kill and the return | 4.58, 4.67, 4.72 | 2.13, 2.24, 2.28 |
| The same for a kill just as the buckets leave | 5.77, 5.71, 5.27 | 5.78, 6.20, 5.69 |

After the kill in the middle, the returning group missed four steps where it had missed three. It needs the same time, which the others now spend on training.

## What is left

[Greetings](connecting-beside-the-pass.md) have since dealt with the second and the third of these.

- **A fault during the backward pass of the last micro-batch still starts a new communicator.** With one micro-batch that is most faults.
- **A return on NCCL still connects while all wait.** The communicator starts in the background, but NCCL connects each pair at its first message, which is in the transfer.
  An earlier message would be a kernel outside the agreed order of launches, and could deadlock with a group's own collectives.
- In a lane with stages, the ranges move when a host leaves, so a few workers get new partners. NCCL connects those at their first message.
- `reduction = "backend"` needs all ranks of a communicator, and always starts a new one.

## Why a kill during an exchange still reconnects

On NCCL only a revoke ends a kernel that waits for the lost rank, and that ends the communicator. A new one cost 3.6 s more on the fake GPU, by the table above.
If all 40 faults of a day paid that, the run would lose 0.17%. But the reference cluster has buckets on their way for about 0.3 s of each 5 s. With a second to notice a silent machine, a quarter of the faults pay, which makes **0.04%**. That is a projection.

Gloo could tag each generation's messages. But a survivor's unmatched receives would have to keep their memory and their waiting thread for good, since the timeout that ends one closes all connections.
On separate machines all of a kill's connects had ended after 1.2 s at 48 groups and 1.8 s at 480 ([the fourth table](the-fourth-table.md#faults)). We did not build it.
