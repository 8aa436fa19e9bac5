# Stages side by side

**The problem.** The planner charged the reference cluster 58 ms a step for the exchange, its largest single loss. NCCL runs a lane's launches one after another, and each launch was one stage of one slice.
So the links inside a pod (104 ms for the gradient) and the uplinks (128 ms) took turns. With 15% for the slower exchange that made 266 ms, of which the last backward pass hides 208. Plain PyTorch is taken to keep both busy at once.

| Option | Verdict |
|---|---|
| **One launch carries a stage of each of several slices** | Chosen. There is still one communicator, one stream and one order of launches. Each slice is added as before, so no bit changes. |
| A communicator and a stream for each stage | Not built. With one hardware queue the stages would take turns again. Each fault would start two or three communicators. |
| Larger buckets | They save launches, but the links still take turns. |
| To start the exchange a micro-batch earlier | No gradient is final then. |

The all-gather now sends from the sum itself, since single messages can share a block. That saves a copy of the gradient, and lets all slices on their way share one scratch tensor.
The later stages' blocks come from PyTorch's cache, for which the warm-up holds two more slices: at most 256 MiB. A round in which a host has several gradients keeps one stage in a launch.

## Figures

`experiments/exchange_cost/stages.py` runs the product's launches over Gloo, one at a time as on a stream. Links had 0.2 Gbit/s and uplinks 0.17, which is the reference cluster's ratio, and the gradient 32 MiB.
All buckets were ready from the start, and the sums were checked. The hosts shared four cores of a busy machine. These are milliseconds: the least, the median and the most of five turns.

| | 4 pods of 4 | 3 pods of 6 |
|---|---|---|
| The busiest link's limit, without headers | 2,680 | 2,680 |
| Gloo's ring, pod by pod | 3,188, 3,204, 3,254 | 3,136, 3,199, 3,231 |
| One stage in a launch | 4,999, 6,765, 8,842 | 5,850, 6,292, 6,797 |
| All stages in a launch | 4,177, 4,466, 4,955 | 3,651, 3,966, 4,507 |

So the time on the links fell by a third, where the count says 39%. It is still 1.2 to 1.4 times the ring's, probably because each launch waits for its slowest TCP flow. **No NCCL has been timed.**

**Projected**, the reference cluster's exchange costs 7 ms in place of 58, and the run keeps 96.2% in place of 95.2%. If the exchange is 40% slower than the links allow, and not 15%, it costs 9 ms.

## What it costs, and what is left

- When the last bucket is ready, the three before it still have stages to pass. The planner takes them at full size, though the last buckets shrink. A run that hid its exchange anyway loses by that: 4 ms for the preset of many groups.
- Between two sites a bucket now waits for one crossing where it waited for two. That is not once a step. A kernel ends only when its blocks have come, so fewer crossings need several kernels at once, or larger launches.

## The tails of the third table

Gloo already overlapped its stages, so this does not change [those tails](the-third-table.md). A count of the hops after the last pass fits them, and no run has tested that.
The plain loop has two hops on one site, and three on two sites, of which one crosses. Spareline has four for the last slice and two for the report, of which three cross.
That makes ratios of 3 and 2. The measured ones were 1.3 to 2.9, and 2.0. Each hop waits for the slowest of 48 shared machines, which takes milliseconds there, and should take microseconds over RDMA.
The report cannot travel with the last slice, because it carries the checksums of what has arrived. [A later entry](hops-after-the-last-pass.md) tests the count, and does without those checksums.
