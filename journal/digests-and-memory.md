# Digests beside other work, and a step's memory

2027-01-01

**The problem.** With [buckets during the backward pass](buckets-during-backward.md), a step on CPUs took
1.021 times as long as under plain DDP with 4 groups, and 1.029 times with 8. Three digests of the state and
the gradient's hashes took 34 and 84 ms of it. A host also held 3.7 gradients more than under DDP, where
the target is two.

## Which digests may overlap

A digest vouches for a word only at the moment when it reads that word. So it may run beside anything
that only reads the state, but it may not move to an earlier moment, and it must end before the next write.
We decided these by reasoning.

| Ordering | Safe | Why |
|---|---|---|
| The digest after the pass runs beside the gradient's hashes | Yes | Both only read, and both begin after the pass. |
| The digest before the update runs beside the loading and clipping of the gradient | Yes | Those write only to `grad`. The update waits for the digest before it commits the buffers or steps an optimizer. |
| One digest serves for the vote and the update, or the second runs during the wait for the commit | No | A bit that flips in the rest of that wait passes for part of the update, and an election can make the wait long. |
| The digest after the update runs beside the next forward pass | No | The state is constant then only if the loop is correct. A write through `.data` after `run.step()` would race with the digest, and a lone group could commit it unnoticed. |

We built the first two. A CPU's digest of 4 MiB or more now runs on another thread, and its caller gets the
same `Pending` as on a GPU. The digest after the update stays on the critical path.

A throwaway script drove one trainer with a gradient of 128 MiB and fused AdamW, with and without the thread
in alternate steps, 60 steps each. The machine's 32 cores had a load above 60, so the figures show only the
direction. [The benchmarks](../docs/BENCHMARKS.md) have those to quote.

| Median, in ms | One after another | Side by side |
|---|--:|--:|
| The end of the pass, in two runs | 39.8, 26.8 | 29.8, 20.4 |
| The update with its two digests, in two runs | 129.8, 109.9 | 131.4, 104.7 |

The gain in the update is small, and the first run showed none. Overlap needs idle cores and spare memory bandwidth.

## Where the memory went

We suspected a third block for sums, held by the writer of stored sums. That was wrong: a host used the same
two blocks in every step. `mallinfo2` and `/proc/self/smaps` showed two other causes.

- **The last gradient stayed alive through the next forward pass.** The next round is announced with the
  commit. Its thread looked at the latest gradient, and kept that reference while it waited for the first
  bucket. On a GPU that would have added a gradient to the activations.
- **The all-reduce's heap grew to a whole gradient.** Each slice took fresh temporary memory, and left a few
  small tensors behind, which we think split up what it freed. With one set of temporaries for the round, that
  heap shrank from about 60 MiB to 7 MiB, for a gradient of 64 MiB.

| Peak memory beyond plain DDP, in gradients | Median step | Worst step |
|---|--:|--:|
| 4 groups, 64 MiB, before | 3.9 | 4.4 |
| Without the stale reference | 2.3 | 3.2 |
| Also with reused temporaries | 1.4 | 1.8 |
| The same with 8 groups and 128 MiB | 1.3 | 1.6 |

Each row is one run of `python benchmarks/capped_links/steps.py --shapes ddp4 --steps 10 --turns 1`, or of
`ddp8`, with one save.

**The figures below two owe something to DDP.** A host holds two sums beside the loop's gradient, so its live
memory is two gradients and a few buckets above DDP's. But DDP's heap had about 80 MiB of freed memory on most hosts
that we looked at, and about 20 MiB on one. Against that one, the third row would be about 2.3.

A save left another 30 to 55 MiB in glibc's heaps, which Spareline [tells not to shrink](host-memory.md). With a
trim threshold of 8 MiB the worst step was 1.6 in place of 1.8. We left the threshold alone, because we did
not measure what the page faults would cost a resync.
