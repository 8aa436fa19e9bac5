# An update in the cache

**The problem.** Around its update, a step read the whole state three times: at the vote, before the update and after it. It also copied the sum.
With AdamW that is 11 gradients of memory traffic which plain PyTorch does not have. On a GPU, the device waited for 71 ms of Python in
`optimizer.step()` with 1,134 sharded tensors.

All times here are from an EPYC whose 32 cores had a load of 30 to 60, so only figures of one row compare. Nothing ran on a real GPU.

## What was taken

| Change | What it gains by itself |
|---|---|
| Four vectors of running sums in the digest, and AVX-512 | 384 MiB from the cache: 9.4 ms became 5 to 7. From memory it stays at 14 to 18. |
| The optimizer runs on lists of local tensors that are made once | On the fake GPU, under the profiler: 72 ms became 8. |
| The update reads the staged sum | One copy: 10 ms for 128 MiB. A clipped step scales each batch into scratch memory that stays in the cache. |
| Batches of 512 KiB on a CPU | An unfused AdamW on one tensor of 128 MiB: 221 ms became 59, mostly in page faults. With tensors of up to 28 MiB, a tenth to a quarter. |
| Both digests of an update are taken batch by batch | A fused AdamW on 128 MiB and one core, with both digests: 45 ms became 41. |
| Other threads take them, three batches ahead and behind | With the rows above, on two cores and 96 MiB, clipped and fused: 48.7 ms became 28.6, where plain PyTorch takes 25.9. Unfused: 103 became 66, against 73. |
| The vote reads no moments, unless the script has used `optimizer.state` | 2 of its 3 gradients. So does the digest after `on_step`. Counted, not timed. |
| The norm for clipping is taken while the step commits | Up to 5 ms for 96 MiB, and 9 ms for 1,134 tensors. |

`benchmarks/host_time.py` gave 93 ms against plain PyTorch's 97 after the first six rows, with one group and the cheaper check for edited gradients.

PyTorch's own `step` does the arithmetic, on a twin of the optimizer, so all of its optimizers are covered by one piece of code.
Only a fused Adam is launched directly, because the Python of `step` would add half to each batch. An optimizer with a hook, a wrapper or a class of its own,
a tensor that is not contiguous, and a step that creates state all go through `optimizer.step()` as before.

**The one check that moved.** A moment that flips during a pass is now found by the digest before the update, and not at the vote. No gradient has read it.
Copies of the state fail their digests as they did, `on_step` is left out, and `run.step` returns no `Commit`. A script that has used `optimizer.state`
once, or holds it from its set-up, gets the whole digest at every vote. So does an update that communicates, whose `on_step` no rank may leave out.

## What lost

- **No digest before the update with three or more groups** (`experiments/no_digest_before_update.patch`). It saves 13 ms for 128 MiB on one core.
  A test flipped a weight after the vote. The next vote did find it, but the host had by then recorded that it applied the step, with wrong weights,
  so the audit failed the first promise. Its script would have had those weights too. With a second core the digest costs little, so it stays.
- **The digest after the update runs beside the next pass.** Not built. On a CPU it would read from memory what is now read from the cache.
  On a GPU it would let the host run a few milliseconds ahead, which needs a real GPU to judge.
- **A Python thread for each digest.** To start it took 2 to 6 ms on busy cores, and each pass uses all of a host's cores anyway.

## Wrong guesses

- We expected the digest before a batch to pay for itself, by fetching the batch for the kernel. A fused AdamW took as long from the cache as from memory.
- We took each optimizer's tensors for independent. Adafactor takes an epsilon from the type of the first tensor in a call, so with mixed types its bits changed.
- A host kept the last step in which it had computed a batch, to decide whether its loop gets the `Commit`. A group that returned on trial in that same step
  then got one for a batch that was not in the sum. The latest exchange now decides.
