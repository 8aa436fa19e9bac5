# The gradients' checksums are taken by the bucket, in the last backward pass

2027-01-10

**Problem.** The check for [edited gradients](declared-gradient-edits.md) took a checksum of each gradient whenever autograd added to it, by a call from Python.
With 1,134 tensors in 16 micro-batches that made 19,278 calls a step, of which only the last mark and the comparison were ever read. No benchmark had both many tensors and many micro-batches, so nobody had timed it.
Such a step took 2.1 to 2.2 times as long as plain PyTorch's.

The checksum cannot go. It is all that shows [a bit that flips in `grad`](what-the-checks-cost.md) before the bucket is packed. And nothing in PyTorch says which backward pass is the last.

## Options

| Option | Verdict |
|---|---|
| One hash for each 64 MiB, after the fewest accumulations that any pass has had | The prototype. It took 1.1 times plain's step. But a mismatch names no tensor, so two flips in one batch look like the script's edit and halt the run. And an expert that gets fewer tokens than ever before repeats the pass, which would be most early steps of a model with many experts. |
| Batches in every backward pass, without any guess | It never repeats a pass, but reads the gradient once for each micro-batch. It is what a process falls back to. |
| Take the missing marks at `run.step` if the pass was short | That leaves the gradient unguarded from `backward()` until then, which is weaker than before. |
| **One call for a bucket's worth, with a checksum for each tensor, and skip only while passes are steady** | Chosen. |

A process skips the earlier accumulations once two passes in a row have had the same counts. Counts are kept apart for each number of micro-batches that a stream or a trainer announces.
If any pass is shorter than the one before, the process never skips again. If that pass had skipped a mark that it then needed, it is repeated. So a process repeats one pass at most.
A script that reads a gradient between two backward passes gets the marks at that moment, and repeats nothing.

A checksum for each tensor needed one new native function on a CPU. On a GPU the digest's kernel now adds each tile to its tensor's place in the result. It reads any type, so bfloat16 and float64 take the same path.

**What is weaker.** A gradient waits for its checksum until a bucket's worth is final or `backward()` ends. A flip in that time commits, as one inside the backward pass always did.

## Figures

Four groups on capped links, on a quiet machine of 32 cores that ran four shapes at once, on eight cores each. Kernels are noisy, and the weights are checked. Each figure is the mean step of one run over that of plain PyTorch just before it. The commits took turns.

| Shape | Before | By the bucket |
|---|--:|--:|
| `many-tensors-16` | 2.17, 2.12, 2.21 | 1.17, 1.12, 1.17 |
| `many-tensors` | 1.19, 1.20, 1.19 | 1.06, 1.06, 1.06 |
| `uneven` in 8 micro-batches, which nothing was tuned to | 1.26, 1.32, 1.31 | 1.03, 1.00, 1.02 |
| `short`, in ms more | 21, 27, 24 | 18, 15, 19 |

    python benchmarks/capped_links/steps.py --noisy --turns 1 --save-every 1000 --steps 10 --shapes many-tensors-16

## The hook itself

We had expected 1.04 in 16 micro-batches, from 3 µs for each call of the hook in a warm loop. In the benchmark a call took about 7 µs: it went through `torch.compiler.disable` and eight Python functions, with cold caches.
So the hook now only counts down the accumulations that will be skipped, which the schedule and the marks have counted in advance.
A checksum's own tensor and a set for each storage also made 2,268 objects a step for the garbage collector, and each host had one full collection in ten steps. The checksums now share one tensor.

That took a skipped micro-batch from about 8 ms more than plain PyTorch's to 3.4 to 5 ms more, in CPU time on a busy machine.
There, with only two groups, `many-tensors-16` then took 1.06 and 1.07 times plain's step. That does not compare with the table, and this change has not been timed alone on a quiet machine. Each host still had one full collection.

With this and the gradient log's changes together, on a quiet machine with four shapes at a time and a save in every ten steps, commit 19ba6b09 took turns with 32029722:

| Against plain PyTorch, in three runs | 32029722 | 19ba6b09 |
|---|---|---|
| `many-tensors-16` | 2.18, 2.32, 2.21 | 1.07, 1.19, 0.95 |
| `short`, in ms more | 49, 35, 29 | 15, 39, 32 |
| `hsdp2` | 0.995, 1.047, 1.015 | 1.020, 1.040, 0.899 |
| `ddp4` | 1.025, 1.012, 1.009 | 1.015, 1.031, 1.004 |

Only the first row is outside the noise. Ratios below 1 come from slow runs of plain PyTorch.

## What stands in the way

These are CPU times of one micro-batch with 1,134 tensors, in one process on a busy machine, where plain PyTorch took 25 ms.

| Part | ms more | What would remove it |
|---|--:|---|
| A Python hook that does nothing | 2.3 | A hook in C++, or none before the last micro-batch |
| Ours, in a micro-batch that is skipped | 3.4 | The same |
| Ours, in the last micro-batch, with the marks and the buckets' offers | 22 | One walk over a bucket's tensors for both, in native code |

Sixteen empty hooks for each tensor are already 2.4% of that benchmark's step. So its target of 1.03 needs autograd to call no Python in the earlier micro-batches.

`short` has only 32 tensors, and its 15 to 19 ms have no one cause. Under a profiler the loop's thread used 22 ms between two passes, in 3,500 calls. The update took 4.0, the hashes and notes 2.7, the comparison with the marks 1.8,
the update's preparation 1.8, the state's refresh 1.7 and the next task's start 2.2. No function of ours in Python took over 0.3 ms by itself, so we cut none. Six milliseconds need that work moved beside the exchange.

## What else we met

- Under compiled autograd a callback for the end of the backward pass is not to be relied on. There each gradient gets its checksum at once.
- FSDP2 accumulates on a stream of its own, so the checksums wait for every stream on which a gradient has come.
- The benchmark's plain HSDP started an all-reduce in each micro-batch, beside the next one's accumulation. One run in six ended with wrong weights. It now reduces only in the last.
