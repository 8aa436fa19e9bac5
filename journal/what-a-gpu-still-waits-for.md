# What a GPU still waits for

**The problem.** The planner charged a step 134 ms, where the target is 25, and 52 of those were the slowest worker's Python.
Its input of 23 ms dated from before two shortcuts were [taken back](python-while-the-gpu-idles.md#the-changes). Both had kept a reading that a script could outdate. So here every look stays fresh.

**The target is missed.** The code gains 2 to 5 ms. With inputs that were measured again, the projection has 138 ms. No figure is a real GPU's.

## Where the time goes

`benchmarks/host_time.py` had two errors. It took all Python behind the update's launch for hidden, but the GPU has only 16 ms of work then. And with one rank, FSDP2 goes another way.
These are its median CPU times in ms, with two ranks and native groups. bc414c30 and the new version ran side by side, three times.

| Phase | Hidden | Before | After |
|---|---|--:|--:|
| From the last gradient to the first wait | By the backward pass | 31, 38, 55 | 29, 36, 45 |
| Until the vote | No | 3.4, 4.5, 5.7 | 3.1, 3.8, 4.9 |
| From the commit to the update's launch | No | 1.5, 1.7, 2.3 | 1.3, 1.7, 2.3 |
| From there to the last wait | For 16 ms | 17, 20, 30 | 16, 21, 25 |
| From there to the next forward pass | No | 11, 13, 21 | 11, 13, 16 |
| **Idle in all** | | 17, 24, 43 | 15, 24, 31 |

**The machine's speed changed by a factor of three within minutes**, and it had twice as much work as cores. In its slowest spell, two runs with one rank gave 61 and 63 before, and 60 and 57 after. One with an `on_step` and smaller tensors gave 80 and 67.
So the totals show little. The next table has timers around each function, from that last run.

| Change | Before | After |
|---|--:|--:|
| One native hash of the optimizers' `state` shows that no entry has changed | 1.2 | 0.2 |
| The hashes of tables are bytes, and their cache misses overlap: the check of hooks and submodules | 2.9 | 1.4 |
| The same, for the check of parameters and classes, behind the backward pass | 2.2 | 1.5 |
| The same, for the attributes around an `on_step` | 6.8 | 3.8 |
| An `on_step` begins with the modes that the commit has just read: all reads of the modes | 19.3 | 16.1 |
| A table of settings is found by its identity | 0.8 | 0.0 |
| The update's lists come from numbers that are made once | 0.8 | 0.2 |
| The sum's notes are not copied for each reader | 2.3 | 1.7 |
| The counts of writes to the gradients are compared without a call for each | 3.3 | 3.5 |

So `checks/structure.py` costs 2.9 ms in that spell, half of it while a GPU idles.

## What failed

| Option | Result |
|---|---|
| Prefetch the recorded addresses of all modules and parameters | A read of the modes takes 2.0 ms after a step, and 0.3 at its third repeat. With the prefetch it took 1.5, which is not worth knowing the layouts of CPython's and PyTorch's objects. |
| Free FSDP2's gradient views during the commit, and make them again for a redo (`experiments/fold_the_gradient.patch`) | In alternate steps of one run, it added 7 ms to the commit's wait. The idle time went from 63.4 to 62.6 on one rank, and from 64.2 to 68.5 on the other. |
| A native hook for the micro-batches before the last | PyTorch takes 2.2 µs to call a hook that does nothing. One like ours adds 0.2 to 1.7. |
| The commit uses the modes that were packed with the gradient | Not built. A health check may switch a mode between the two, and the commit must undo that. |
| Check for late changes only behind the backward pass | Not built. It would miss a change that the pass reads and then undoes. |
| Begin the next pass before the update's digest is known | Not built. The Python behind the update takes as long as the update, so nothing more would be hidden. It pays once the launch is a graph or [our kernel](fused-kernels.md). |

## What stands in the way

In that slow run with an `on_step`, the launch of fused Adam took 15 ms, the reads of the modes 16, and freeing the gradients 7. The report took 6, and nothing else over 4.
The reads before a pass must follow the script's last line, and the launch must follow the commit. So neither can move to where the GPU is busy.
Even without any such Python, and without its spread, the projection has 78 ms: 26 for the passes over memory, 20 for hooks, 12 for the commit and 10 for the sampled checks.

The search of the heap for unsaved tensors took 2.2 s in step 32. It recurs at each power of two, and then every 1,024 steps. The planner leaves those 2 ms a step out.

On CPUs we ran each shape once, with two groups on four cores, noisy kernels and no saves. The median step of `short` took 32 ms more than plain PyTorch's, `many-tensors` 1.056 times as long, and `many-tensors-16` 1.016 times.
Only the last meets its target, and on this machine that may be noise. In an earlier run of `short`, 14 of its extra 24 ms were the wait for the commit.

## The planner

| Change | Kind | Added to a step | Share |
|---|---|--:|--:|
| Before | | 134 ms | 96.6% |
| Native process groups and five coordinators, as the manual has them | Input | 119 ms | 96.8% |
| `hooks_s` from 73 to 135 ms, and a native collective from 16 to 48 µs | Input | 130 ms | 96.6% |
| `host_s` from 23 to 43 ms, the worst of three runs of the old code | Input | 150 ms | 96.2% |
| `host_s` 31 ms, the worst of three runs of the new code | Code, and mostly noise: the timers explain about 4 ms | 138 ms | 96.5% |

The hooks took 117, 135 and 153 ms in three runs, beside plain tensors in the same process. A proxy's collective took 530 to 610 µs more than a plain one, where the input was 130.
**Much of each rise is the machine.** A plain all-reduce took 38 µs here, and 17 [when those inputs were measured](native-process-groups.md#measurements). We scaled nothing. With the old hooks and our best run's 15 ms, the share would be 97.0%.
The experts' preset hides no hook, so it falls from 91.3% to 87.9%. The tests still count 21 passes over memory. We did not measure `commit_s` or `host_spread_s` again.

## Pinned memory

A worker still pins three gradients. We counted the blocks in use at the start of each sum, for three groups on the fake GPU, through a kill.

| Blocks in use | 1 | 2 | 3 |
|---|--:|--:|--:|
| Sums | 4 | 177 | 5 |

- **The second** is the last committed sum, which the host keeps until the next commit. While a group is out, it may fetch all of that sum as the next one arrives. With one block, either the exchange would wait for that group, or its return would begin again.
- **The third** was needed for 3% of the sums. To pin it only then would stop the whole run for seconds, once for each of its workers.
- **Ordinary memory for those two** loses no promise, but it saves no memory, and [its copy outlasts the backward pass](python-while-the-gpu-idles.md#pinned-memory) while a group is out.

A GPU holds one extra gradient, beside scratch memory for a few buckets and the room for communicators.
