# A step in one pass

**The problem.** At fcbdf770 `clipped` and `uneven` still took a tenth longer than in plain PyTorch. `steps.py --phases` now splits a step by phase, by thread and by stall.
For `clipped` (96 MiB, two groups) it showed an update of 58 ms against 37, a wait of 36 to 52 ms for the commit, 68 to 83 ms of processor time for the stored sum, and a stall of 140 to 200 ms in step 5.

*Busy* figures are from five cores of an EPYC VM with a load of 60 to 270. Only those of one row compare, and each is one or two runs.

## What each change gains by itself

| Change | Busy |
|---|---|
| Adam, clipping and both digests in one native pass | See the next table. |
| Stored sums go past the page cache, in runs of 2 MiB, and are synced every 8 MiB and not every one. The files are the same. | Their thread: 68 to 83 ms became 32. The wait for the commit, whose log shares the disk: 36 to 52 ms became 7 to 10. |
| The exchange's thread lends a stripe's blocks, and does not copy them | One copy of the stripe. Its thread's time did not show it through the noise. |
| The heap is searched natively | 122 ms became 50, of which 30 are `gc.get_objects`. It is due after steps 4, 32, 64 and so on. |
| The scrub goes by a file's metadata, and reads an unchanged one every ten minutes | 32 MB/s of reading and hashing, about 2% of a core. Estimated. |
| On a full link, a shard's second copy waits for the forward passes | Not timed by itself. The step after a save in `link-bound` is still 180 ms longer, where the copy alone takes 400 ms of the link. |
| A fused update is launched before the pass's gradients are freed | On the fake GPU that freeing took up to 6 ms for 1,134 tensors. Not timed again. |
| A snapshot looks for aliases only among tensors that share a storage, and for regions only in sharded ones | Its Python for 2,268 tensors: 73 ms became 25, in runs where another part went from 30 to 18 by itself. |

Milliseconds for a clipped AdamW on 96 MiB. Plain PyTorch's figure is its scaling and its step. The other two include both digests.

| Cores, and PyTorch's threads | Fused: plain | Batches | One pass | Unfused: plain | Batches | One pass |
|---|--:|--:|--:|--:|--:|--:|
| 1, 1 | 22 | 42 | 19 | 69 | 95 | 62; 31 in a calmer run |
| 2, 1 | 25 | 27 | 16 | 78 | 94 | 19 |
| 2, 2 | 30 | 70 | 15 | 54 | 100 | 25 |
| 4, 4 | 30 | 1,328 | 16 | 347 | 104 | 20 |

The floor is seven gradients of memory traffic, for which PyTorch's fused kernel alone takes 13 to 17 ms on one core. The last row shows what a busy machine does to OpenMP:
each operator waits for all threads, and batches have many operators. Other optimizers still go in batches. Their digests now take only cores that PyTorch's threads leave, which made no visible difference there.

## The same bits

A host that resyncs may apply a step with `optimizer.step()`, so the pass must round as PyTorch does. Three things were found by trial:

- The compiler has contracted one of two products in the second moment, and in the fused kernel another one for the last `size % 8` elements.
- An unfused Adam takes its square roots from MKL, and 17% of those are not the correctly rounded ones. The pass calls the same function.
- An empty gradient has the address 0, which at first stood for no gradient, so its count of steps stood still.

None of that is promised by PyTorch. So before each update both step a sample with that update's settings, and a process whose PyTorch disagrees once keeps to the batches.
That one rule also covers `maximize` and other processors. A difference that the sample misses would show as differing digests between hosts that took the two ways, as after a resync in chunks. A review found one: the sign of a zero, which the sample lacked.

## What lost

| The pass, fused, on one core | ms |
|---|--:|
| The existing digest and the update in turns on 4 KiB: the memory idles during the arithmetic | 31 to 36 |
| One loop with all six digests in registers, which the compiler cut into halves, gathers and scalars | 22 to 30; unfused 77 |
| That loop with barriers for the compiler | 19 to 23 |
| Short loops in turns on 1 KiB, with running digests. **Taken**, since it needs no tricks. | 19 to 24 |

Not built:

- **`gc.freeze` after the first search**, which would make later ones free. A script's `del teacher` would then free no model that has a cycle.
- **No second checksum of blocks that were written early**, about 7 ms of a second core in `clipped`. One missed offer would store a wrong sum with a sound checksum.
- **Holding the disk's work from the end of the pass until the update has ended.** It helps a host with an idle core, and takes the only idle time from one without.
- **The weights' digest during the backward pass.** A write through `.data` after it would commit before it is refused.
- **`Done::Applied` in two parts.** On a CPU the digests now cost almost nothing. A GPU would gain the 13 ms of Python before the next pass, but its script would see weights that nobody has checked.
- **One agreement in place of a sharded group's two.** The second takes 1.6 ms of the host. It compares the next task, which no rank has at the first.

## On an idle machine

`steps.py --turns 1 --phases` at eebf938a, with 10 to 60 steps, on 32 EPYC cores. Up to three shapes ran at once and shared the memory's bandwidth. That commit also has the changes to the exchange.

| Shape | Ratio of the means | Of the medians | Added ms |
|---|---|---|---|
| `ddp4` | 1.007 | 1.002 | 12 |
| `cpu-bound` | 0.995, 0.978 | 0.969, 0.961 | -4, -21 |
| `clipped` | 1.033, 1.076 | 1.015, 1.057 | 20, 45 |
| `uneven` | 0.994, 1.079 | 0.997, 1.065 | -5, 60 |
| `many-tensors` | 1.039 | 1.015 | 45 |
| `link-bound` | 1.074 | 1.091 | 78 |
| `short` | 1.072, 1.141 | 1.038, 1.105 | 10, 20 |

Plain PyTorch itself took 808 and 758 ms in the two runs of `uneven`, so one turn says little. The run with `hsdp2` was cut off by its time limit. On the busy machine, with one core for each host, it gave 1.023.

**What is left.** After the pass a host reads its weights and its gradient once each, 20 to 25 ms in `clipped`, beside the exchange's tail. The commit takes 3 to 10 ms.
A save costs about 4 ms of processor time for each MiB of a host's shard, and 20 µs or more of Python for each of its tensors. With 1,134 tensors and a save in every ten steps, a host had, before the last change above, five full garbage collections in 130 steps,
where plain PyTorch had one. In `short` about one step in twenty waits 50 to 60 ms longer for its exchange, which was not traced.
