# Between two computes

2027-01-01

**Problem.** Without any fault, a step of `scenarios/steady.toml` took 33 to 45 ms more than the
ideal 1,050, and that was most of what `main.toml` lost too. A profile [had no peak](baseline.md),
so we had called it the floor of 384 hosts on 32 cores. But a profile shows what is busy, not what
is waited for. This time every process wrote timestamps to shared memory:

    experiments/timeline/run.sh

Figures are from an otherwise idle VM with 32 AMD EPYC cores. They are milliseconds after the slowest
host's end of compute, until the *last* host has reached each stage; medians over the steps. The
script builds the later commit; the earlier had the same timestamps.

| | Parts have arrived | Added | Voted | Committed | Told | Computing |
|---|--:|--:|--:|--:|--:|--:|
| Before (c5bfb10), two runs | 4.1, 4.1 | 6.1, 6.0 | 13.7, 13.9 | 16.0, 15.8 | 34.9, 36.8 | 36.0, 37.5 |
| Before, with 1,000 parameters | 0.2 | 0.3 | 1.8 | 3.6 | 18.1 | 18.2 |
| After (7aedf7f) | 2.2 | 3.9 | 9.0 | 10.7 | 24.3 | 25.1 |
| After, with 1,000 parameters | 0.2 | 0.3 | 1.9 | 4.5 | 10.0 | 10.2 |

The second row gave it away. With nothing to apply, telling the hosts still took 14.5 ms: one thread
wrote to 432 sockets, at 34 µs each. Raft and its two syncs, the usual suspect, took 2 ms.

## What we changed

| Change | Why | Gain |
|---|---|---|
| The leader writes to hosts on up to eight threads | A write wakes its reader, and the writer pays for that | About 5 ms |
| A reducer copies a block of the sum into the kernel once, and lends it to each socket with `sendfile` | Each of its 47 writes took 170 µs, of which the message itself explains 30 | 2 ms |
| A part is added as soon as all before it have been, four in a pass | The order is fixed, but only the parts after the last to arrive have to wait for it | About 1 ms |
| The trainer's thread takes in its own update | The way through the network thread was two wake-ups on a machine without a free core: 1.9 ms from update to compute, against 0.1 | 1.5 ms |

The second and fourth were switched on and off from step to step, in two runs of a minute. The others
come from separate runs of 12 s, which differ by 2 ms or so among themselves. The simulated worker is
as it was. `sendfile` does nothing for a run with credentials, since TLS gives each receiver other bytes.

**A mistake on the way.** The sum first grew in the buffer that the lowest part had arrived in, which
saved a copy. But a PyTorch host reads on four threads, each with a heap of its own, and every heap
grew to hold the sums. With the simulated worker set up that way and two groups of 160 MB gradients, the
second host peaked at 1.63 to 1.85 GB in three runs, and with the copy at 1.27 to 1.41. The copy is back.

## The result

Goodput in percent, with c5bfb10 and 0876b04 taking turns on the same VM. The later commit has other
changes too, nine reducers among them, and lacks that copy. These are `steady.toml` for 44 s, and then
for 5 or 6 s with the keys shown, through `spareline bench`.

| Groups × ranks | Parameters | Compute | Before | After |
|---|--:|--:|---|---|
| 48 × 8 | 1,000,000 | 1,000 ms | 96.7, 96.7, 96.6 | 97.6, 97.6, 97.7 |
| 48 × 1 | 100,000 | 200 ms | 94.1, 94.0, 93.9 | 95.4, 95.4, 95.6 |
| 8 × 4 | 1,000,000 | 50 ms | 85.1, 83.9, 84.8 | 84.2, 84.6, 85.4 |
| 2 × 1 | 1,000,000 | 50 ms | 85.0, 84.1, 84.8 | 85.1, 85.0, 85.4 |
| 8 × 1 | 8,000,000 | 500 ms | 86.1, 86.5, 85.1 | 84.3, 84.1, 85.9 |

So the gain is for many groups. Small runs gain nothing, and the last row may have lost a point; we
have not found out whether it has. The steps that take a checkpoint do not stand out from the rest.

## What did not help

- **Another congestion control, or larger socket buffers.** The machine uses BBR, which paces, and we
  were sure of this one. Cubic and Reno moved nothing.
- **Captains** share the broadcast out too, but added 2 ms to the votes, and the last host started no
  sooner. That was also why an earlier trial had acquitted the broadcast.
- **`SCHED_BATCH`**, before or after. Nor did four writing threads differ from eight or sixteen; two
  were about 2 ms worse.
- **More reducers.** Three, six and nine were about equal, and one was 3 ms worse. At
  `kestrel.toml`'s size it is another matter: the last vote came after 100 ms with one reducer, and
  after 38 to 49 with two, three or six. [Separate machines](separate-machines.md) settled the rule.
- **Not syncing the hosts' marks** gained nothing that we could see. Not writing them at all gained 0
  to 3 ms, and a [promise](rejoin-gate.md) rests on them.
- **The shortcut with two writing threads** gained nothing: hosts then hear slowly enough to find a core.

## What is left

Of the 25 ms, 14 follow the commit, and for most of those 25 to 30 cores are busy. Half of that work is
the update itself, 384 times 2 MB through memory. Most of the rest is the kernel waking 768 threads whose
caches have been cold for a second. Machines of their own would share neither.

We thought about three designs that would go further, and built none:

- *Update before the commit, and undo on an abort.* It takes a second copy of the state, which is 94 GB a
  host at Kestrel's size. And with the cores as the limit, it would hide little more than Raft's 2 ms.
- *Commit once the reducers have the sum,* while it is still being handed out. A reducer that then died
  would take a committed sum with it, and one fault would cost a restore.
- *Send a gradient's first blocks while the last are computed,* as DDP does. For a real model that is the
  largest gain to be had. The simulated gradient is ready only when `compute_ms` is over, so here it
  would be a change to the benchmark.

With a large gradient, memory is the limit from end to end. For 16 groups of 32 MB the exchange took 60 ms
and the update 50, and `sendfile` made no difference that we could measure.
