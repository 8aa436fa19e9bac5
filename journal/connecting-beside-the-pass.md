# Connecting beside the pass

**The problem.** NCCL connects each direction of a pair at its first message, which NVIDIA has measured at 1.5 to 2 s. For a returning group that message was in the transfer, so all groups waited.
And in a lane with stages a loss moves the ranges, so [survivors who kept their communicator](survivors-keep-their-connections.md) still had new partners to connect.

**The danger.** Another thread can make the first call, but that call ends in a kernel, at a moment that nobody chooses. A kernel that waits for its peer holds up its hardware queue.
Let rank 0 of group A queue it before a collective of the group, and rank 1 behind. If group B has it the other way round, the four wait in a circle.

| Option | Verdict |
|---|---|
| **Greet one way in each round** | Chosen. A small send waits for nobody, so a group waits only for earlier groups, and there is no circle. |
| Capture the first call in a CUDA graph that is never launched | No kernel would run. But any `torch.cuda.synchronize()` of the script would fail during the capture, which lasts seconds. |
| Keep the old communicator for the survivors, and use the new one only with the returning host | It needs no order. But every launch would then be several kernels for good, which may take turns. That risks 2% in every step to gain 0.1%. |
| Both ways in one pass, with a barrier inside each group between them | It would be safe too, and would serve returns that have no transfer. It needs a store for each group, and a pass that outlasts both connects. |
| Let the backward pass wait for the greeting at its first bucket | The round would keep its overlap. But the leader takes a pass that stands for a stall, so a slow connect would cancel the transfer. |

The round of the transfer greets towards later groups, with the returning ones last. So the transfer's header now goes only from senders to receivers, and only those compare the senders' digests.
The next round is the new lane's first, and greets back. Both rounds exchange after the pass, as a first round always did. The return takes no more steps than before.

A host also greets those who would become its partners if any one host left. In eight pods of six that makes 35 connections each way in place of 19, and about 60 in place of 37 at 480 groups.
A lane that no transfer has connected greets them all in its first launch, where each stage used to wait for a connect of its own.

## Figures

`experiments/exchange_cost/returns.py` on the fake GPU, with one hardware queue, 1.4 s to start a communicator and 2 s for any connect. A usual step took 2.56 s, and the weights were checked.
These are the seconds that the other groups lost, in runs that took turns on four cores of a busy machine. The gradient is tiny, so the two exchanges after the pass cost nothing here.

| | Before | Now |
|---|---|---|
| Six groups in two zones: a kill in mid-pass | 2.00, 2.03, 2.00 | 0.06, 0.01, 0.00 |
| The same: the return | 2.10, 2.11, 2.11 | 0.14, 0.15, 0.14 |
| Three groups without zones: the return, once | 2.12 | 0.09 |

Our first run had only moved the stall to the next step. The fake GPU charged a connect for a rank's send to itself, which NCCL does not make (`enqueue.cc`), so we corrected the model.

## What is left

- **Nothing here has run on a real NCCL.** If a small send did wait for its receiver, the leader would redo the round after `reduce_s`, and the third such transfer would give way to a resync.
  The same redo frees a group whose ranks disagree on whether the round overlaps. That needs a transfer that is cancelled just as it becomes due.
- A group that returns without a transfer, as after a short pause, still connects while all wait.
- A fault after the first bucket has left still starts a new communicator. Only a revoke ends the kernels that wait for the lost rank, and it ends them all.
  A communicator for each zone would not help, because the step waits for the slowest. A second, idle communicator that is greeted in advance would, for twice the memory.
- A second loss, while a group is still out, may bring partners that nobody has greeted.
- With `reduction = "backend"` the ring still connects in the lane's first exchange.
