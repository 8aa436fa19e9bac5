# The passes over memory

2027-01-01

**The problem.** After [the first attempt](the-cost-of-a-step.md), a step on CPUs still missed every aim, and some shapes looked worse
than at e478ea6. We looked for a design that takes the digests off the critical path without dropping one. We built it, and it lost.

Two machines served. *The EPYC* had 32 virtual cores, on which three benchmarks ran side by side. *The Xeon* had 32 too, but three times as
much other work as cores, so we trust only its CPU times, its fastest steps and its comparisons in turns. Nothing ran on a GPU.

## Where the time goes

For a gradient of 64 MiB, AdamW's state has 192. In each step a host reads that three times, hashes the gradient, copies the sum, and checks its
stripe of the stored sum. That is 800 MiB of traffic beyond plain PyTorch's, about as much as the clipping and the optimizer have themselves.

The digest's loop is not the limit. One core of the Xeon reads 9.7 GB/s with it. Sixteen streams at once, or another distance of
prefetching, gave 8.3 to 10.2. Huge pages gave 12, but would speed up plain PyTorch too. On the EPYC two cores reach only
about 10 GB/s together while all hosts read at once, probably because neighbouring cores share their way to memory.

## The options

| Design | Result |
|---|---|
| **Skip the clipping's pass if its factor is 1** | Taken. The clipping's CPU time fell from 18 to 6 ms. A step that is clipped gains nothing. |
| **Do not look for moved tensors after PyTorch's own optimizers** | Taken. That was a look at 4,536 addresses for 1,134 parameters. |
| **Collect garbage once before joining** | Taken. The set-up had made a full collection due, which fell into the first dozen steps of up to all four hosts. |
| An update in parts | Lost, see below. |
| The digest before the update starts during the wait for the commit | 221 ms from the last gradient to the end of the update, against 224, in turns on the Xeon. It delays the stored sum, and a slow commit would leave flips unseen. |
| The digest at the vote leaves one core to the exchange | No difference on the EPYC: 1,099 ms against 1,097 in `link-bound`. |
| The bucket before the last is finished at once | None in `ddp4`, and 31 ms worse in `link-bound`, in one run each. |
| The update reads the staged sum, without a copy | Not built. Standbys and the disk still read that memory, and some optimizers write to `grad`. |
| The digest after the update runs beside the next pass | Not built. A write through `.data` would race with it. |

**The update in parts** (`experiments/update_in_parts.patch`). PyTorch's optimizers skip a parameter that has no gradient. So we called `step`
12 times, each with the gradients of one part, while another thread read the parts ahead of it and behind it. The weights were the same bit for bit.

| From the commit to the end of the last digest | Whole | In parts | Plain |
|---|--:|--:|--:|
| One host on two cores of the Xeon: the fastest of 50, on two pairs of cores | 61, 74 ms | 51, 66 ms | 44 ms |
| `ddp4` on the Xeon, in alternate steps, with the vote's digest | 131 ms | 149 ms | |
| `ddp4` on the EPYC, with the vote's digest; one run, and four with other small changes | 101 ms | 99, 109, 116, 135 ms | 46 ms |

It gains 0.6% of a step if a second core is idle and memory is not the limit, and otherwise loses. It moves no fewer bytes, and a GPU
would gain nothing. That is not worth 130 lines, and a `step` that is called more often than the script expects. Our first profile showed 114 ms
falling to 66, but that had the cheaper clipping in it, and a lucky minute.

## What a bucket costs

We suspected the buckets of 4 MiB of the loss against e478ea6. They are a trade, and they stay.

| What one collective carries | 1 MiB | 2 MiB | 4 MiB |
|---|--:|--:|--:|
| The two all-to-alls alone, 64 MiB at 1 Gbit/s on the Xeon, median of five. The wire needs 842 ms. | 853 ms | 860 ms | 892 ms |
| `link-bound` on the EPYC, median step. Plain DDP takes 1,023 ms. | 1,110 ms | 1,097 ms | 1,106 ms |
| `launch-bound` on the Xeon: the passes beyond plain DDP's, at the tenth percentile, in two turns | | 66, 51 ms | 31, 39 ms |
| Extra memory with a gradient of 64 MiB, in gradients | 2.03 | 2.08 | 2.16 |

More slices in flight, more threads for Gloo, a second communicator for the second half, and sends in place of all-to-alls were no faster
than smaller slices. In `short`, e478ea6 and this version took 179 and 177 ms in the median, one after the other on the Xeon. So we found no loss
there, and the earlier figures came from different machines. A bucket costs a loop that is bound by Python 2 to 5 ms. The
exchange's thread makes some 45 calls into PyTorch for it, and each hands Python's lock back and forth. Only a native exchange would end that.

## What is left

One run each on the EPYC, with stored sums and no saves, and with the parts: `ddp4` took 1.04 to 1.06 times as long as plain PyTorch (1.04 without
the parts), `link-bound` 1.07 to 1.08, and `hsdp2` 1.05. A save in every ten steps took `link-bound` to 1.14, because its second copy crosses the same link.
On the Xeon, without the parts, the median step of `launch-bound` was 1.09 and 1.15 times plain DDP's.

`host_time.py` on the Xeon gave 97 ms against plain PyTorch's 68. Of ours, 65 follow the commit, and 36 of those are the optimizer's own. No
other item exceeds 10 ms, and that one, the gradient's hashes and norms, is launched while a GPU would still be in its backward pass.
Over 80 steps the medians were 100 and 72 ms, and the means 124 and 82. Spareline had three full garbage collections in them, and plain PyTorch four.

The wait for the commit is 11 to 12 ms, of which consensus takes 3. Most of the rest is the stored sum: blocks are written early as guesses,
so the store checksums the whole stripe of 32 MiB again. Kestrel's stripes are four times as large. To trust the guesses would save that, but
a wrong one would then be a stored sum that no replay can use, so we did not.

## The rivals under kills

**Plain DDP** took 1.98 s a step with eight groups, for 1.5 s of compute. With buckets of 4 MiB in place of one layer it takes 1.65 s, and with 8 MiB 1.70.
Gloo's ring among eight hosts is a chain of 14 hops, and each wakes several threads. With small buckets that chain is the limit, and not the link.
On two cores Gloo's socket thread makes it worse: it used 186 ms of CPU in a step, and 79 when it could not preempt the others, so it spins.

**torchft** had a Gloo timeout of 0.5 s, and failed 26 attempts in a row after a kill. It asks for its quorum beside the forward pass. A host that
gave up early waits for that quorum at its first bucket, while the last one to ask has the forward pass before it, which takes 0.5 s. So by our reading the early one
times out again. With 0.75 s it recovered from both kills of the same seed.

`faults.py --kills 2 --seed 41` on the EPYC then gave Spareline, with the parts, 93.3% of plain DDP. Its median step explains 3.6 points of
the loss, and four batches that were left out 1.2.

## The last measurement

ff7dcb5 on the Xeon, which then had no other work. `ddp4` and `ddp8` ran alone. The other shapes took turns on 8 cores, beside the benchmark
of kills on 18 and `host_time.py` on 4, so they shared the memory's bandwidth. All times are means, in milliseconds.

| `steps.py --turns 1 --shapes` | `--steps` | Plain | Spareline | Of that: digests | The commit | The exchange, beyond plain's |
|---|--:|--:|--:|--:|--:|--:|
| `ddp4` | 20 | 1,617 | 1,681 | 56 | 9 | -1 |
| `ddp8` | 10 | 3,259 | 3,357 | 106 | 13 | -6 |
| `hsdp2` | 10 | 2,233 | 2,369 | 74 | 26 | -8 |
| `link-bound` | 20 | 1,021 | 1,213 | 56 | 19 | 116 |
| `short` | 40 | 130 | 154 | 11 | 5 | 1 |
| `launch-bound`, three turns | 30 | 735, 768, 567 | 824, 807, 758 | 31 | 8 | -11, -18, 50 |

Without the digests, `ddp4` and `ddp8` would be within 1.01. `hsdp2` has been slower in each measurement than in the one before, on
changing machines, and we have not run it in turns with e478ea6. `host_time.py --steps 48` gave medians of 105 ms against plain PyTorch's 66,
and means of 138 against 74, because one step took 1.3 s. We have not found out how much of the rise from 29 ms is the reading of the script's variables.

With one kill in 20 steps, Spareline kept 94.7, 93.8 and 94.6% of plain DDP, and torchft 92.5, 91.5 and 93.4%. Without the kill, torchft's step is within
1% of plain DDP's and ours within 3.5%. We win only by what a kill costs: our longest step took 2.1 s, and torchft's 4.3 s.
