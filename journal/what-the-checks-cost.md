# What the checks of a script cost

2027-01-08

**Problem.** With 1,134 tensors the check for [edited gradients](declared-gradient-edits.md) took 62 ms at `run.step` and 36 ms in each backward pass. It registered a hook on every parameter in every step,
and read the whole gradient after each micro-batch and once more at the end. Under a trainer, or with `on_step`, the watch of the modules' attributes came next.
All times here are from a busy machine, where memory is several times slower than on an idle one.

## Edited gradients

Autograd's count of writes is cheap, but misses `.data`, numpy and collectives. The question is how to see those without reading the gradient.

| Option | Verdict |
|---|---|
| Take norms in every 32nd step | A clip that begins at step 1,000 would commit up to 31 steps. |
| Compare the hash of a bucket that left early with its final hash, and take norms for the others | It was the plan. But a bucket is packed on another thread or stream, behind earlier collectives. An edit just after `backward()` can come before the pack, and then both hashes have it. |
| Take norms only in the backward pass that is forecast to be the last | A pass with fewer micro-batches than the forecast has no mark, and must be repeated. That is a whole step. |
| Give each gradient a subclass that sees its uses | Not built. PyTorch chooses other kernels for subclasses. |
| **Take a gradient's norm when the script first gets hold of it** | Chosen. |

While the body runs, a descriptor stands in for `Tensor.grad`. When any code but ours or FSDP2's gets or sets a parameter's gradient, that gradient is marked first, and from then on it is watched as all used to be.
So is one whose parameter has a hook of the script's, and so are all in a host's first passes. The other gradients have only their counts compared. No pass is repeated for the check's sake.

**What it gains.** A usual step takes no norm and registers no hook. Before, it read the gradient once for each micro-batch and once more. With 1,134 tensors the check takes 2.3 ms at `run.step`, and 4 µs for each gradient in a backward pass.
A script that logs the norms of all its gradients pays two reads in that step.

**What it lost at first.** The old norms also showed a bit that flipped in `grad` before `run.step`. Without them, a bucket that had changed since it left was sent again, and the damage committed.
So the early hashes serve after all: if a bucket has changed although the script held nothing, the process starts over, and that host takes all norms from then on, which tells native code from damage.
What remains unseen is damage, or a late uncounted write by native code, before the bucket is packed. That window is like the one inside the backward pass itself, but a bucket that does not leave early is packed only at `run.step`.

## Attributes

An update that runs the script's code copied every module's attributes, children and hooks before and after. A trainer read the attributes around each hook too, 7.5 times a step under Lightning.
Under a profiler, with 219 tensors, those took 22 and 19 ms of a step.

A native pass now hashes the addresses in each table, and only tables that have changed are read. To compare dicts with `==` would need no native code, but calls `__eq__` of the script's objects, and waits for a GPU if one is a tensor.
An address can be reused, so the copies hold the objects that they stand for. A module that changes from step to step keeps no copy, because that would keep its activations alive.

The look for new hooks and modules resolved a file's path for each of FSDP2's hooks in each step: 16 ms under the profiler, and 0.9 ms without it now.

What is left is mostly `training` and `requires_grad`, which a step reads seven times, at 0.4 ms each from a warm cache. Each read brackets another piece of the script's code.

## Extra passes

Without faults, with one to four micro-batches drawn anew in each step, and an evaluation in every tenth:

| Steps | Groups | Kernels | Passes before step 1 | Extra passes after that |
|--:|--:|---|--:|--:|
| 50 | 2 | exact | 3 | 0 |
| 50 | 3 | noisy | 4 | 0 |
| 500 | 2 | exact | 3 | 0 |

The three are the warm-up itself, its repeat, which finds hidden state and shows that the kernels are exact, and a pass in a pretended world of several ranks, which finds collectives.
One pass could serve for the last two if it gave the first one's bits. But a host with noisy kernels would then need one more than today, so that was left.

`sample_share` went from 0.2% to 0.1%, since it would otherwise be the largest part of what a step costs at scale. The first sample now comes after 1,000 steps or more. A subtle error goes on twice as long before a sample finds it.

    python benchmarks/interfaces/compare.py
