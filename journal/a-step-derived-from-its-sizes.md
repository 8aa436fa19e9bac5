# A step's overhead, derived from its sizes

**The problem.** The planner took six constants for a step, 215 ms in all, and projected 95%. A disk four times slower left its answer unchanged.
Its own disk needed 0.5 to 0.8 s for the sums that it priced at 30 ms, and a count gave 156 GB of device memory where it assumed 40.
The benchmarks hid the same things. Only one shape had a keeper, and none had a slow disk, many tensors, accumulation or a clip that took effect.

**The planner** now derives the exchange, the device's passes and the sums. The three old keys remain for a figure that a user has measured.
Replacing them outright was the other option, but then a lab that has timed its exchange would have to work back to a fraction.

With the costs of bbd3c4f0 (a host's 100 ms, a commit's 70 ms, 66 gradients of device memory), the parts add up to 285 ms without the sums,
and to 1,053 ms with sums that the commit waits for. That is worse than the earlier estimate of 755 ms, because the planner's gradient is a third of the state,
3.9 GB and not 3.1. A returning group's second pass, which was left out, costs another 0.23 points at 40 faults a day.
A machine writes 38 TB a day, ten times its drive.

**The benchmark** has five new shapes. Its reference now trains the whole model, since a clip couples all weights, and it checks noisy runs too.
One run of three steps each, on a busy machine, before any work on speed:

| Shape | Ratio to plain PyTorch | Added |
|---|--:|--:|
| `clipped` | 1.22 | 130 ms |
| `uneven` | 1.25 | 187 ms |
| `accumulated` | 1.20 | 215 ms |
| `slow-disk` | 1.54 | 1,144 ms |

So `ddp4`, at 1.06, was the kindest of all shapes.
