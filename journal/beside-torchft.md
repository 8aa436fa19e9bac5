# Beside torchft: one thread was the limit

2027-01-01

**Problem.** The first trial of our comparison with torchft missed three goals. It used a dev build on
a busy VM with 32 Xeon cores. The trials below shared that machine too, so only large differences
mean anything. That benchmark is in commit f186648. [Another](measuring-against-plain-pytorch.md) has replaced it.

| | First trial: Spareline | torchft | Final: Spareline | torchft |
|---|---|---|---|---|
| 48 groups, overhead a step | 8.0 ms | 30.8 ms | 8.1 ms | 58.8 ms |
| 64 MiB of gradients, a step | 319 ms | 231 ms | 217 ms | 241 ms |
| 1 GiB of state, stall on a join | 165 ms | 322 ms | 43 ms | 379 ms |

**The wrong guess** was that the trainer's passes over memory were most of the gap at 64 MiB: a copy,
a scan for NaNs, two digests and the average. We fused the scan into the copy, and spread the passes
over up to four threads, in pieces of 256 KiB. The digest is a sum and the rest is elementwise, so no
bit changed. The step went from 380 ms, under the profiler, to between 290 and 318 ms. Not enough.

**The cause** showed in each thread's CPU time. The network thread spent 101 ms of a step in the
kernel and 30 ms outside it. It sends and receives 112 MiB each, and the kernel copies them in the
thread that asks.

| Tried | A step |
|---|---|
| `tcp_notsent_lowat` of 128 KiB, to keep queued bytes in the cache | 319 ms |
| Reno in place of BBR | 281 ms, which noise could explain |
| The lanes' sockets on four threads | 244 ms |

**Decision.** A PyTorch host with a gradient of 1 MiB or more reads and writes its lanes on up to four
threads. They decide nothing: frames go to the one state machine, which still adds in ascending
order. Control connections stay on its thread. The simulated worker has no such threads, as
thousands of them share a machine. The fault tests' model grew past 1 MiB so that they use this path.

This saves time and no CPU. Without idle cores, expect the first trial's result.

**The stall on a join** fell after two changes that we did not measure apart: less of the state is
digested after an update and while a joiner gathers shares, and digests use four threads.

**What we still lose.** With 1 GiB of frozen state a step takes 172 ms against 104 ms. Every vote
carries a digest of the whole state, which took 50 ms in a trial, on four threads. Skipping frozen
tensors would win the row and let a flipped bit in them poison every later gradient. We kept the check.

**What we cannot explain.** At 48 groups our overhead did not move, and that goal is met only because
torchft measured 59 to 63 ms in the last three runs, against 31 ms in the trial. Of our 8 ms, packing
and applying take 1.4 ms in Python. The rest is the exchange, the vote, the synced commit and waiting
for the last of 48 processes on 32 cores. We did not get a clean profile of it.
