# One pass for each bucket

2027-01-08

**The problem.** The exchange's checks had been added one by one, each as a sum of its own in a wider type. Counted from the operators, a lane of 48 moved 33 gradients through a GPU's
memory (38 if sharded) in 4,544 launches, and two more for the hash after the pass. On a CPU the exchange's thread spent 114 ms a step on the checksums of 64 MiB. No benchmark for a GPU showed it,
because a lone group skips all of that. `benchmarks/lane_of_many.py` now makes it do a lane's arithmetic.

## On a CPU

`experiments/exchange_cost/cost.py` runs four hosts on four cores over loopback, without a coordinator or an optimizer. These are the medians of a host's CPU time in all threads, in ms a step.
The machine was heavily loaded, so read each column against its own DDP. The passes themselves take 8, 2 and 20.

| | 64 MiB in 32 tensors | 8 MiB | 2 huge and 600 small tensors |
|---|--:|--:|--:|
| DistributedDataParallel | 74 to 77 | 11 to 13 | 81 to 85 |
| Ordered, before | 198 | 33 | 198 |
| **Ordered, with native passes** | 130 | 27 | 124 |
| The backend's, twice | 272 | 50 | 256 |
| **The backend's, once, with native passes** | 124 | 28 | 124 |
| Ordered, all in Rust over connections of our own | 101, 113 | 18 | 119 |

Three native calls now serve a slice. One copies, hashes and sums it in pieces of 32 KiB. One adds the blocks and checks them. One checks the result and takes its norm.
Of the 130 ms, Gloo's threads and the kernel have about 70, as under DDP. The native passes with their copies have 24, and Python with its hand-offs between threads has 27.

**Connections of our own are rejected** (`experiments/exchange_cost/own_sockets.patch`). We guessed that most of Gloo's time was its threads, and that one thread which polls would take a third of it.
Wrong: the kernel's share hardly fell, and on a full link the step was no shorter (1.10 of plain PyTorch's, against 1.09). For 5 to 30 ms it would open another port, and give CPUs a path for faults that GPUs never take.

**The loop's own thread** asked each parameter's layout twice whether its gradient could be read. Without Python for each plain tensor, 1,152 tensors cost it 8 ms where they cost 14.

## On a full link

Four hosts on capped links, on the same busy cores. Each figure is the median wait after the backward pass, in ms.

| | 64 MiB, 1 Gbit/s, full (two runs) | 64 MiB, 2 Gbit/s, half idle | Uneven, 5 Gbit/s |
|---|--:|--:|--:|
| DistributedDataParallel | 650, 649 | 14 | 125 |
| The backend's | 665 | 42 | 149 |
| Ordered: an average leaves behind the next slice | 722, 698 | 41 | 168 |
| The same with four threads in Gloo | 697, 697 | | |
| And twice the slices on their way | 686, 689 | | |
| Eight threads, three times the slices | 708 | | |
| The last bucket but one sends its average at once | 751 | 34 | 165 |
| The last three but one do | 780 | 31 | 156 |

To send an average at once gains 10 ms on a link with pauses, and loses 50 or more on a full one. A host cannot decide that alone, since all must launch in one order.
So each notes after which buckets it found its blocks there already, and the report makes that the lane's schedule for the next step. Then the three columns had 710, 32 and 135, against DDP's 648, 13 and 108.

More slices on their way gain 10 to 35 ms on a full link, and cost memory for two more. We left that. **The ordered exchange still waits 40 to 55 ms longer than a ring there.** Our own connections had no barrier
between slices and lost as much, so the cause is probably TCP, with three flows into each port where a ring has one. We did not trace it.

The report keeps its round trip. Without it a host would learn of damage in the last block alone, and could only fail the round.

## On a GPU

These are counts, which `test_exchange_cost.py` keeps. They include the hash after the pass, and the two gradients of the copy into buckets, which DDP makes too. Nothing was timed on a real GPU.

| Gradients moved, lane of 48 | Before | Now | If sharded |
|---|--:|--:|--:|
| Ordered | 35 | 12.4 | 17.4 |
| The backend's | | 8.3 | 9.5 |

- Checksums read a slice as 64-bit words, and wrap. Floats are added in rows of 64, and only the rows' sums are converted. That widens the bound on a slice's total by 64 epsilons.
- Each host sums only its own block of an average. The checksums show that all have the same.
- A sharded model's norm is taken in such rows only after the backend's all-reduce. We tried that for the ordered exchange too, and a clipped run on the fake GPU no longer had the bits of plain PyTorch.
  So it still converts, in pieces of 16 MiB.
- NCCL divides on the way.
- `embedding_bag` adds all blocks in one launch, in the order of its indices. `sum` has an order that depends on the shape, and so on the number of hosts in a replay.
  PyTorch does not promise either order, so a test compares it with additions one by one.

Fused Triton kernels would bring the ordered exchange to about 7. They wait for a real GPU.

**The hash after the pass stays**, also for a script that never touched `grad`. It costs one read, and it is the only reason why a guess can never be wrong in silence.
