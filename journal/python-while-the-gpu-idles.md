# Python while the GPU idles

**The problem.** The planner charged each step 26 ms for Python, and 29 more for the slowest of 24,576 workers. The 26 were the difference from plain PyTorch between two passes.
That was the wrong measure. Plain PyTorch never waits for its GPU, so the GPU hides all of its Python, and it hides ours only until we wait.

## Where the time goes

`benchmarks/host_time.py` now splits the loop's thread at its waits. These are median CPU times in ms, for 1,134 tensors under FSDP2 on the fake GPU.
8de7e19a and the new version ran side by side, three times, on a machine with three times as much work as cores. **No figure is a real GPU's.**

| Phase | Is the GPU busy? | Before | After |
|---|---|--:|--:|
| From the last gradient to the first wait | With the backward pass | 25, 42, 38 | 27, 39, 39 |
| The report, the vote and the wait for the commit | No | 3.4, 4.6, 4.8 | 4.0, 6.2, 5.6 |
| From the commit to the update's launch | Hardly | 1.7, 2.2, 2.1 | 1.5, 1.8, 1.9 |
| From there to the last wait | For about 16 ms, at the planner's size | 26, 30, 30 | 18, 26, 22 |
| From there to the next forward pass | No | 14, 18, 17 | 11, 16, 14 |
| **Idle in all** | | 20, 25, 24 | 17, 23, 21 |
| With an `on_step`, from the launch to the last wait; one run | | 61 | 41 |

So the idle phases lost 3 ms, and the one behind the update 4 to 8, of which a GPU would have hidden nothing. The planner has only the first gain. **The aim of 2 ms is far off.**

A step reads from the device about ten times. Two of those reads find work queued, and the report is a third wait. The others cost microseconds, so we left them.

## The changes

| Change | Alone, from profiles |
|---|---|
| The writes to moments are counted only from the script's first use of them | 15 ms to 1 under the profiler, and three times in a step with an `on_step` |
| Only FSDP2's groups that are gathered are resharded | 4.8 ms under the profiler, to 0.2 |
| The modes are read twice between an update and a pass, and not five times | About 1 ms for each read |
| One read of the gradient serves [its marks and its fingerprint](fused-kernels.md) | On CPUs, 5 ms of a step of `many-tensors` |
| The guesses are freed during the commit, and the young garbage is collected behind the update | About 1 ms each. That only moves them. |

Two more changes are in the figures above, but a review found that each could go stale, so they do not stay. One skipped the list of the optimizers' entries after a prepared update, which is 7 ms behind the update under the profiler.
The other read `training` from a module's own table, which saved about 0.15 ms in each read. We did not measure again without them.

On CPUs, with two groups and no saves, the median step of `many-tensors` went from 1.082 to 1.052 of plain PyTorch's, and that of `short` from 36 ms more to 34.
Those are single runs on the busy machine, and an earlier run between the two versions gave 1.039 and 23 ms. So they show no gain beyond the noise.

## What stands in the way

- **Checks that read every module or tensor.** No item after the update exceeds 1.5 ms. Each read of the modes misses the cache for each of 1,387 modules, and nothing tells us when `requires_grad` or a module's table changes.
- **To wait later would gain nothing.** The host needs the digest before it gives out the next task. And the Python behind the update already outlasts the update, so more Python there would not be hidden.
- **The launch of PyTorch's fused Adam** takes 6 to 9 ms for 1,134 tensors. [Our kernel](fused-kernels.md) has a table that is made once.
- **`short`** waits 9 to 12 ms for the commit alone, on this machine's disk.

## The interfaces

One turn of the small model gave 1.02 for `run.train`, 1.03 for Hugging Face, 1.16 for a stream and 1.24 for Lightning, where plain PyTorch's own steps varied by a fifth.
Under the profiler, `run.step` took the stream's thread 19 ms and Lightning's 52. Lightning's hook rules out the prepared update, so it pays for two more digests, five reads of the state's entries and a search for kept gradients.
We changed nothing there, since [the last attempt](the-interfaces-on-an-idle-machine.md#why-lightning-has-its-hook-again) gave wrong weights.

## Pinned memory

A GPU holds one extra gradient, as intended. Its host still pins three. While a group is out, the host keeps the last sum whole for it as the next one arrives, and a slow disk may hold a third.

| Option | |
|---|---|
| Pin one, and copy each sum from there into ordinary memory | A core copied 11 GB/s into memory in use, and 0.7 into fresh pages. A whole sum of 3.1 GB would take 0.3 s, beside a backward pass of 0.2. To avoid the fresh pages, the host would hold four gradients. |
| Pin stripes, and the rest when a group goes out | Unpinning waits for a GPU that may hang, so the memory would stay. After the first fault the host would pin as much as now. |

Neither lowers the memory that a machine must have, and the first slows every return. We built neither.
