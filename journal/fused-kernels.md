# Fused kernels

**The problem.** The planner charged its default run 33 ms a step for passes over GPU memory. Each check was an operator of its own, and read the gradient or the state again.

## The count

These are gradients moved in one step by a sharded worker in a lane of 48 with one stage. One is 3.1 GB, or 1.25 ms. `test_step_cost.py` and `test_exchange_cost.py` keep the middle column.
The last column is counted from the kernels' source. **Nothing here was timed, and no real GPU has run the fused kernels.**

| Pass | Before | Operators, the default | Fused |
|---|--:|--:|--:|
| The mark, when autograd leaves a gradient | 1 | 1 | 1 |
| The copy into a bucket, with its hash, its checksums and its two totals | 6 | 6 | 2 |
| The checksums of the blocks that come, their sum, and the copies of the average | 3 | 3 | 3 |
| The checksums of the average, and its norm | 2 | 2 | 2 |
| The comparison with the mark, and the hash and the norm for the vote | 3 | 2 | 1 |
| The digest of the weights after the pass | 1 | 1 | 1 |
| The digests before and after the update | 6 | 6 | 0 |
| **In all** | 22 | 21 | 10 |
| Clipping, in a step that is clipped. Plain PyTorch moves 3 for it in every step. | 2 | 2 | 0 |

**The planner had 26.4, and 4 of those were a mistake in the count.** We had assumed that `_foreach_norm` converts to float64 first, as `sum` does.
But PyTorch's CUDA library has a kernel for it that reads float32 and adds in float64. That correction makes nothing faster.

## The options

| Design | Gradients | Result |
|---|--:|---|
| A mark's checksum is that gradient's part of the fingerprint | 1 | Taken, on CPUs too. The last comparison then gives the vote's hash, and no flip fits between the two. It needs float32, contiguous gradients for all parameters. |
| One kernel that packs a bucket and takes its four figures | 4 | Built, and off. The same kernel takes the hash and the norm together, which saves 1 more. |
| One kernel for clipping, Adam and both digests | 6 to 8 | Built, and off. |
| The tolerance for a sum from the 2-norm, which is taken anyway | 1 | Rejected. It is up to eight times looser on sparse rows, and so a weaker check. |
| Each host takes the norm of its own block only | 1 | Rejected. The order of addition would follow the number of hosts, and with a constant batch the weights must not. |
| The digest before the update runs during the commit | 3, hidden | Rejected, as [on CPUs](the-passes-over-memory.md). A flip during a slow commit would pass for part of the update. |
| The mark comes from the packing | 1 | Rejected. The packing runs on another stream, so an edit right after `backward` could get into the mark. |
| The clipping's factor as fused Adam's `grad_scale` | 1 | Rejected. That divides, which rounds otherwise, and it writes the gradient back. |
| A kernel that adds the blocks and takes their checksums | 1 | Not built. |

So PyTorch's operators gave one gradient of 22. No operator returns two of these figures.

## The bits of Adam

Hosts with and without the kernel share a run, so it must round exactly as `torch._fused_adamw_` does. It has explicit fused multiply-adds, and correctly rounded divisions and roots.
The powers of the betas come from `torch.pow`, since Triton's library may be another version. Where PyTorch's compiler contracts the weight decay is our guess.
So each process first steps a sample both ways, and keeps the operators unless all bits agree.

Triton's interpreter runs both kernels in `test_fused.py`. The packing is exact there, and so are Adam's digests. Its weights are only near, because the interpreter has no fused multiply-add.
Triton 3.6 and 3.9 compile both for an H100 without flushed subnormals. With 1,024 elements at a time Adam needed 148 registers, which leaves room for one program on a core, so it takes 512 and 79.

**To turn them on by default,** the two tests of `test_fused.py` that need a real GPU must pass, and `benchmarks/gpu/run.py passes` must show a gain. The fake GPU then needs stand-ins, or it tests only the operators.
