# Two reductions

2027-01-01

**The problem.** The ordered exchange adds in ascending order of group, so a replay can compute a step again and
get the same bits. It pays with two all-to-alls and one addition for each group in every slice, and with a
connection between every two hosts of a lane. DDP and HSDP use the backend's all-reduce, which has one launch and
two peers. Since sums are stored, a replay seldom computes anything, so the fixed order might no longer be worth its price.

**Both are built**, behind `reduction`. They share the packing, the guesses and the report.

## Measured over Gloo

One machine with 32 cores of an AMD EPYC, on capped links, with every sum synced in both. Each figure is the mean
step of one run of six timed steps, in milliseconds. The runs took turns, and each was checked against plain PyTorch.

```sh
python benchmarks/capped_links/steps.py --shapes short link-bound ddp8 --turns 1 --steps 6 \
    --set stored_sums=sync --set reduction=backend    # or ordered
```

| Groups, gradient, compute, link | Ordered | Backend | Plain DDP, six runs |
|---|---|---|---|
| 4, 8 MiB, 0.1 s, 10 Gbit/s | 187, 187, 206 | 192, 193, 193 | 136 to 171 |
| 4, 64 MiB, 0.3 s, 1 Gbit/s | 1,071, 1,085, 1,093 | 1,070, 1,071, 1,089 | 998 to 1,022 |
| 8, 128 MiB, 3 s, 1.5 Gbit/s | 3,391, 3,403, 3,405 | 3,372, 3,374, 3,375 | 3,245 to 3,267 |

Only the last row's ranges are apart, by 0.8% in the median. There the wait for the exchange fell from 85 to 96 ms
to 65 to 77 ms. With the slow link it fell from 647 to 660 ms to 632 to 636, where plain DDP waits about 629.
The backend's also allocates 0.1 of a gradient less, as it needs no second buffer for incoming blocks.

We had expected more. On a CPU with eight groups, the additions are cheap and hide behind the links. What should matter on
GPUs is not in these figures: launches, small messages, and the time to connect 47 peers.

## Why the ordered exchange stays the default

It loses under 1% here, and a restore can do without a lost sum. With the backend's all-reduce it cannot, because a
new communicator may add in another order. So that mode needs `stored_sums = "sync"`, waits for missing holders from
the start, and halts if a step that it had to compute differs from the log.

The last step has no digest in the log yet. The ordered exchange computes it again unchecked. With the backend's, the
result would differ even with deterministic kernels, and nothing would show that. So the run halts there too.

## 2027-01-08: one all-reduce, and `"auto"`

Later each slice was reduced twice, to catch a flipped bit. That doubled the traffic, so nobody should have chosen it. It is reduced once again. The result must have one checksum on all hosts,
and its total must be that of the parts. So a flip commits if it reaches all hosts alike and is within the rounding of its slice, as one inside any other kernel does.
A step whose sum is lost is now rolled back, so that mode no longer needs `"sync"`.

With [the passes of both made fast](one-pass-for-each-bucket.md), they cost a CPU the same. On a full link the backend's took 1.04 of plain PyTorch's step and the ordered exchange 1.09, in one run each on a busy machine.
On a GPU it moves 8.3 gradients against 12.4, with two peers in place of 47. So `"auto"` takes it where the fixed order is worth nothing.

| `"auto"` takes the backend's if | Why not, or why |
|---|---|
| The kernels *may* be noisy: any GPU outside deterministic mode, or a script with a check turned off | Many of those are exact in fact. They would lose their exact replays, and their bit-for-bit match with one process, in silence. |
| **Two warm-up passes have differed** | No replay of such a run was ever exact. A GPU that turns noisy only later keeps the ordered exchange, which is merely slower. |

The first commit decides, for good, so that a replay need not ask which steps used which. The first step itself is ordered, and counts as the backend's.

## Side by side over Gloo

With noisy kernels, `short` took 1.27 of plain PyTorch's step, and 1.07 with exact ones. So we timed both reductions with the same kernels, by `experiments/exchange_cost/timeline.py`, without saves.
Each figure is the median of one run, on an otherwise idle VM with 32 AMD EPYC cores and several jobs at once. In brackets is the time from the end of the pass to the end of the report, which varies less.

| ms | Plain DDP | Ordered | The backend's |
|---|--:|--:|--:|
| `short` | 135 | 146 (14) | 169 (39) |
| `cpu-bound` | 925, 927 | 945 (32), 933 (35) | 953 (59) |
| `clipped` | 633 | 648 (33) | 703 (36) |
| `uneven` | 760, 775 | 814 (95), 832 (97) | 810 (92) |
| `link-bound` | 1,029 | 1,115 (680) | 1,080 (653) |

Gloo's ring takes a dozen hops among four hosts for a bucket of any size, and each wakes threads. The ordered exchange takes two. Our buckets shrink towards the end of the pass, so several rings queued up there.
The report went round the ring too. Over Gloo it now goes straight to each peer, which took it from 12 ms to 4. The table has that.

**So `"auto"` takes the backend's only on NCCL.** Gloo's wins 3% on a full link and loses up to 16% elsewhere, and its check is weaker. For NCCL the choice still rests on counts: nobody has timed both on several GPUs.
