# Buckets during the backward pass

2027-01-01

**The problem.** Nothing left a host until its backward pass was over. On capped links, with layers
that sleep as an accelerator computes, a step took 1.25 times as long as under plain DDP with 4 groups,
and 1.38 times with 8. On a GPU the gradient also went through host memory, and for a sharded model one
CPU thread took its norm. Faults cost a run far less than that.

## The design

A hook on each parameter counts autograd's accumulations. When a bucket has had as many as in recent
passes, the hook offers it to another thread. That thread copies it into a staging buffer and reduces it
there: an all-to-all, a float32 sum in ascending order of group, and a second all-to-all. The loop's own
`grad` is only read, so after a fault the survivors send it again and recompute nothing.

One rule makes this safe. **Everything that is sent before `Task::Exchange` is a guess.** That task
tells the trainer which gradients the host stands by. Only then does the trainer send its last message,
which names the buckets that differ from those gradients. No peer has a sum without that message. So an
edit after the backward pass, one more `backward()`, a cancelled pass and a pass on corrupt weights are
all the same case, and the host's state machine needs to know of none of them. It gained one effect,
which shows the trainer the current round, and it lost the task that measured the norm.

## The choices

These were decided by reasoning, unless a number is given.

**How to see that a bucket has changed.** Autograd's version counter misses edits through `.data`.
Keeping what was sent and comparing the bits is exact, but takes another gradient's worth of GPU memory.
The state's digest was at hand, but it is linear: negating `[1, -2, -3, 4]` leaves it unchanged, as a
test now shows. So buckets get a real hash: XXH3 on a CPU, and the digest's kernel with hashed weights on a GPU.
The hash is taken of the copy that is sent, so it is right even if the loop writes during the copying.

**The order of the buckets.** All hosts must issue their collectives in one order. The reverse order
of the parameters is usually right, but one parameter that is registered last and used first would hold
back every bucket. An order that is fixed in the warm-up pass would have to be recorded for ranks that
skip that pass. Since the order cannot change the result, the hosts simply agree on it as they go: each
step's last message says when each bucket was ready, and so does a new communicator's first.

**Small parameters go together.** Under sequence parallelism a norm's weight is final only after the
pass. With buckets in the order of the parameters, every bucket would have one.

**One communicator for each generation.** A communicator for each pair of hosts would survive a kill
untouched, but NCCL would need 47 on each GPU of a run with 48 groups. PyTorch 2.16 can reconfigure a
communicator, but 2.11 cannot, and we did not want two ways. On a loaded machine Gloo connected 8 ranks in
10 to 14 ms and 32 ranks in 65 to 102 ms, so we build a new one. That starts when the leader announces the generation, and runs
beside the pass. While a group is absent, the communicator for its return is connected in advance.

**The buffer holds the average.** Each host divides only its own block, so on a GPU the buffer becomes
`grad` without another pass.

**Standbys still fetch sums from host memory.** On a GPU a copy stream writes each finished bucket to
pinned memory. That left the resync protocol, and all that the simulator has shown about it, unchanged.

**Clipping inside the loop and `GradScaler` stay refused.** The exchange would now deliver what such a
loop leaves in `grad`. But the loop would still clip each group's gradient, where DDP clips the average.

## First measurements

These came from a throwaway script, on a machine whose 32 cores had a load of 45 to 65 from other work,
so they show the shape and no more. [The benchmarks](../docs/BENCHMARKS.md) have the figures to quote.
Each host had its own network namespace and a capped link, 32 layers that sleep, and fused AdamW. DDP had
one bucket for each layer. Each figure is the median of 7 to 9 steps in one run, without stored sums.

| Shape | DDP | Spareline | Ratio |
|---|--:|--:|--:|
| 4 groups, 64 MiB, 1.5 s, 2 Gbit/s | 1,614 ms | 1,705 ms | 1.056 |
| The same, twenty minutes later | 1,619 ms | 1,615 ms | 0.998 |
| 8 groups, 128 MiB, 3 s, 1.5 Gbit/s | 3,309 ms | 3,561 ms | 1.076 |

In the second run, the time from the end of the backward pass to the next forward pass was 81 ms, of
which these are the larger parts. They are separate medians, so they do not add up.

| | ms |
|---|--:|
| The state's digest and the buckets' hashes, while the last bucket travels | 18 |
| The rest of the last bucket, and the report | 10 |
| The vote and the commit | 6 |
| The digests before and after the update | 18 |
| Copying the sum, which the host must keep unchanged for standbys | 6 |
| The optimizer | 26 |

DDP's own pass took 54 ms longer than ours there, because it copies and waits inside it. Our first
measurement was 2,866 ms. That was the development build, in which the digest's loop was not vectorized.

We kept all three digests. Reusing the vote's digest for the update would save 9 ms here, but would not
notice a bit that flips in between.

Peak memory was 151 MiB above DDP's with a gradient of 64 MiB, and 331 MiB above with one of 128 MiB. That
includes the runtime and the final save. The exchange itself holds two sums and a few buckets.

Three kills at random moments, with 4 groups, added about 0, 0.2 and 0.5 s to their step. A kill early in
a pass costs nothing. One at its end costs a whole exchange, which takes 0.36 s on those links. The step in
which a group returned took 0.1 to 0.15 s longer, probably because that group first fetches the last sum.

## Gloo's abort does not free every wait

A test of the expert-parallel layout hung once: a rank that had been paused woke up, aborted its
collectives, and stayed in a reduce-scatter. Closing the connections was supposed to end every wait.
We guessed that Gloo forgets a receive whose data has begun to arrive, which large buckets would make
the common case. So we killed a peer in the middle of 64 MiB all-to-alls:

| The survivor waits by | Freed within 2 s | After |
|---|--:|--:|
| `work.wait()` | 4 of 8 | 30 to 37 ms |
| `Communicator.wait` | 8 of 8 | 20 to 64 ms |

Nothing can interrupt that receive, and a timeout on `wait` is ignored by some operations and closes the
connections for others. So another thread does the waiting, and is abandoned after an abort, together
with the memory that the operation could still write to. Gloo's own timeout frees both after 30 minutes.
Every Gloo collective pays two thread wake-ups for this. The script is
`experiments/gloo_abort/killed_mid_message.py`.

## What it cost

Gradients between PyTorch hosts no longer have TLS, a CRC or the `link_mbit` cap, because
torch.distributed has none of them. A host with a slow link is no longer evicted, because a collective
does not say whom it waited for.

## What is not done

- **Nothing here has run on a GPU**, so the time that NCCL needs to abort and reconnect is unknown.
- **State and sums still reach a returning group over TCP.** A group whose rendezvous outlasts three
  steps still resyncs afterwards. Keeping more sums would hardly help: with Adam the state is three
  gradients, so following for a few more steps moves as many bytes as a resync. Only a copy from device
  to device would, and we did not build or measure one.
- **A vote waits for the last bucket's copy to host memory.** With several groups that copy runs behind the
  network, slice by slice. A lone group has nothing to hide it behind: by arithmetic, an embedding of
  1 GB costs it 20 ms at 50 GB/s.
