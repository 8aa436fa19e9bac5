# The tail of the exchange

2027-01-08

**The problem.** `uneven` and `clipped` took 1.10 and 1.11 of plain PyTorch's step, and `link-bound` 1.10. `experiments/exchange_cost/timeline.py` shows what each thread does after the backward pass.

Figures marked *quiet* are medians of one run of 8 steps, on an otherwise idle VM with 32 AMD EPYC cores. Four to six jobs shared its memory's bandwidth, so two runs of one variant were up to 60 ms apart, mostly in the update.
The others are from a busy machine. Where we could, variants took turns by step inside one run.

## The floor

After the pass a host reads its weights and its gradient once each, while the last bucket travels. Then comes one round trip for the report.

| ms after the pass, quiet | The links alone | Both reads end | The last average has come | The report has |
|---|--:|--:|--:|--:|
| `uneven` | 48 | 19 to 21 | 90 to 91 | 95 to 97 |
| `clipped` | 3 | 22 to 24 | 28 to 38 | 32 to 43 |
| `short` | 1 | 4 | 10 to 13 | 14 to 16 |

Gloo itself is far from the first column. `patterns.py` needs 74 ms for the 20 MiB of `uneven` with bare all-to-alls, and 95 ms with Gloo's ring.

## What was kept

| Change | Cause | Gain by itself |
|---|---|---|
| Buckets are cut from the last parameter to the first | A huge gradient closed a bucket of earlier layers, and waited for those. In `uneven` the first left 230 ms late, and the second ran into the tail. | The tail of `uneven` fell from 115 to 100 ms, quiet. |
| The exchange's thread takes each tensor's norm as its bucket ends | PyTorch's norm of 96 MiB outlasts the commit that was to hide it. Optimizers that are not fused took it after the commit. | From the report to the update: 26 to 15 ms in `clipped`, and 14 to 12 in `uneven`, quiet. |
| A CPU's slices have at most 5 MiB | See the full link, below. | For bare collectives, 8 MiB against 4: 65 ms in 32 MiB at 1 Gbit/s, and 8 ms in 20 MiB at 5 Gbit/s. Not timed in a step. |
| The native passes fetch the next piece while they add | Memory idled during the arithmetic. | For 96 MiB, averaging 7.2 to 5.0 ms, finishing with a norm 4.6 to 3.4, packing 11.7 to 10.5. |
| A pass is forecast by those with as many micro-batches | Under a ramp or a balanced batch, one more sent every bucket twice, and one fewer ended the overlap for 16 steps. | Each new number costs one step without overlap. That is a count. |
| [`"auto"` stays ordered over Gloo](two-reductions.md#side-by-side-over-gloo) | | 23 ms in `short` with noisy kernels. |

## What failed

**The scheduler.** Gloo's thread for sockets seemed to spin while a preempted thread held its lock, and the hash to keep the exchange from a core. These are the ms from the end of the pass to the end of the report.

| | `clipped` | `uneven`, two groups | `short`, two groups | One core for each host |
|---|--:|--:|--:|--:|
| As it is | 39 | 77 | 10 | 50 |
| Time slices of 0.1 ms for the exchange's threads | 31 | 76 | 9 | 49 |
| Gloo's threads never preempt | | | 26 | 48 |
| Both reads on one core | 31 | 77 | | |
| Both reads at idle priority | 38 | 73 | | |
| No sum is offered to the disk after the pass | 29 | 68 | | |

Short slices made the pass of `clipped` 12 ms longer. The last row moves the disk's work into the update: the whole step gained 13 ms in `clipped`, and nothing in `uneven`.
Fetching ahead did not speed up the hash after the pass. It takes one core 6.8 ms for 96 MiB, where a bare read takes 4.3.

**To drop that hash** would gain about 12 ms in `clipped`. It alone shows a write by native code after a bucket has left. Behind the vote it would let one such step commit, so it stays.

**The full link.** These are ms for 32 MiB among four hosts at 1 Gbit/s, with bare Gloo.

| | Quiet | Busy |
|---|--:|--:|
| A ring | 421 | 422 |
| Ordered, in slices of 1, 2, 4 and 8 MiB | 428, 439, 460, 525 | 437 for 2, 443 for 4 |
| One peer after another | 528 | 544 |
| Averages gathered by a ring | | 504 |
| Reno in place of BBR | | 449 |
| Six threads and two slices ahead; sixteen and seven | | 464; 482 |

We had blamed BBR, and then three flows into one port. Neither is it. The loss grows with the slice, so probably the flows of one all-to-all end at different times.
Slices of 1 MiB would close the gap. But those of 2 MiB already cost `cpu-bound` about 40 ms, so buckets keep their size.

## The host's time on a GPU

With 1,134 tensors under FSDP2 on the fake GPU, the passes took the host 380 ms against plain PyTorch's 285, on a busy machine. The fake device's events and launches are no driver's.

Sharded gradients are now read without asking each one's layout, which took 32 ms under the profiler. A collective makes no stream object and avoids `threading`'s Python code, which were 19 and 7 ms there.
`grad` is cleared before the wait for the device. None of these was timed by itself. Between the first and the others, timers gave:

| Part | ms a step |
|---|--:|
| The hook, 4 µs for each tensor | 5 |
| Reading a bucket's gradients | 6 to 9 |
| Launching a bucket of the ordered exchange, 3 ms each | 30 to 55 |
| Our process group, 0.25 ms for each of 380 collectives | 95 |
| `collect`, mostly PyTorch's norms and sums | 15 to 19 |
| The report | 3 |

**So the target of 10 ms is far off.** All but the report precedes the wait for the device, and costs nothing while the GPU is behind its host. A collective's time is spread over some sixty Python calls, of which its four events are the largest part.
Only a process group in C++ and one fused kernel for each bucket would change that.

`launch-bound` cannot show a gain of a few percent on this VM: plain PyTorch took 723 and 861 ms within one minute, and Spareline 866 and 875.

## Each interface against its plain form

`benchmarks/interfaces/compare.py --turns 1`, with 13 to 16 steps. Each figure is the ratio of the mean steps in one run. **None is from an idle machine.**

| | Small, busy | Small, on a VM whose host was contended | Large, busy | Large, busy, with a cheaper update and store |
|---|--:|--:|--:|--:|
| `run.train` | 1.20 | 0.92 | 1.28 | |
| `run.batches`; a stream | | 0.85; 0.85 | | |
| Hugging Face | 1.10 | 0.94 | 1.24 | 1.13 |
| Lightning | 1.08 | 0.96 | 1.35 | 1.15 |
| torchtitan | 1.20 | | 0.95 | |

The small model's ratios are noise. Processor time says more. The large model has 196 MB of gradient in a step of 1.5 s. Under `run.train` Gloo took 137 ms, as under DDP, the exchange's thread 135, and the stored sums 143, which later fell to 70.
The exchange keeps up with that pass: in `cpu-bound` at that size its report ended 4 ms after the two reads. The largest gap between interfaces is the update, which takes 165 ms under Lightning and 65 under Hugging Face.
The integration always gives the optimizer a hook, in which Lightning clips, and any hook rules out the prepared update. To clip by `Run(clip_norm=...)` would change a logged setting of the runs that exist, so that is left.
