# Replaying from stored sums

2027-01-01

**The problem.** After a blackout the run loaded a checkpoint and computed the logged steps again. That
needs the same bits twice. GPU kernels do not give them by default, so a typical GPU run would have halted
at its first blackout, with the advice to turn determinism on and start over. Editing the forward pass after
a crash halted the replay in the same way. And a replayed step cost as much as a live one.

So hosts now store each step's reduced gradient, and a replay applies that.
[CHECKPOINTS.md](../docs/CHECKPOINTS.md#the-gradient-log) describes the result. Two choices below have since been reversed:
[every commit waits for the sync](bugs/the-last-step-gets-other-weights.md), and [there is a copy in another lane](bugs/a-lost-lane-takes-its-sums-along.md).

## What the vote waits for

We wanted two things that conflict. The last committed step should survive a loss of power, so its sum must
be synced before the vote. And the step may not become more than about 1% slower.

We began by timing one write in each of many processes at once, on one ext4 disk of a busy 32-core virtual
machine. Each range covers four rounds, and gives the slowest writer of each.

| Writers and size | Shaped like | Write only | Write and `fdatasync` |
|---|---|--:|--:|
| 384 × 21 KB | Every host of `scenarios/main.toml` | 0.1–2.7 ms | 19–38 ms |
| 144 × 56 KB | Its reducers, with two copies | 0.1–1.0 ms | 10–22 ms |
| 16 × 500 KB | Two hosts in each of its lanes | 0.3 ms | 7–19 ms |
| 4 × 16 MiB | One copy of a 64 MiB gradient | 59–77 ms | 35–85 ms |

That showed three things.

1. **The number of syncs matters more than their size.** The first plan had each reducer store its own
   block. But after the exchange every host has the whole sum, so any host can store any part of it. Stripes
   are therefore at least 1 MiB. That makes 16 syncs in a step of `main.toml`, and 128 in `kestrel.toml`.
2. **A large stripe must be written during the backward pass.** Even the page cache took 4 to 5% of a step
   of 1.5 s. The trainer now offers each bucket as soon as it is reduced. A bucket can be redone, so these
   are guesses: the host hands over the final sum again, and the disk skips blocks whose checksum is unchanged.
3. **No fixed rule fits every disk.** We considered three.

| The vote for step n waits for | Cost | After a loss of power |
|---|---|---|
| The sync of sum n | One sync in every step, however slow the disk is | Nothing is missing. |
| The write of sum n | One write in every step | Sum n may be missing. |
| The sync of sum n−1 | Nothing, while the disk keeps up | Sum n may be missing, even after a mere crash. |

The third is what correctness needs. The log gets the digest of step n only with commit n+1, so step n can
be computed again with any kernels until then, and nothing can contradict the result. The first two add that
the weights are the very ones that the hosts had. So the default, `"auto"`, always does the third, and does
the first or the second while its moving average stays within 1% of a step. `"sync"` always does the first.

## Measured

`python experiments/stored_sums.py runs/sums` trains 4 groups with a 64 MiB gradient and sleeping layers,
over loopback, kills everything, and replays. Each figure is the median of 12 steps in one run, and the modes took turns. The build was
a development build, and other jobs kept the machine's load near 60 on 32 cores. So the live steps are too
noisy to show a difference of 2%, and only the ratio of the replay counts.

| `stored_sums` | A live step, ms | A replayed step, ms | Replayed ÷ live | Sums written before their commit |
|---|--:|--:|--:|--:|
| `"off"` | 1665, 1699, 1892 | 1688, 1680, 1797 | 0.95–1.01 | |
| `"auto"` | 1706, 1721, 1733 | 187, 184, 168 | 0.10–0.11 | 41 of 42 |
| `"sync"` | 1697, 1942 | 95, 237 | 0.06–0.12 | 28 of 28 |

The last column counts writes to the page cache. We did not measure how often `"auto"` also waited for the
sync, and only the simulator has cut the power.

A replayed step costs a read, a transfer, an update and a round of consensus.

## A sum that is missing

A replay could wait for absent holders, or compute the step again at once. Waiting is wasted if the kernels
are deterministic, and computing is wasted if they are not. The run cannot know which beforehand, but
computing is safe to try, because the next vote checks the digest. So the first replay does not wait. If the
digest differs, the run restores once more and remembers to wait. Only if that fails too does it halt, and
it then names the step and the absent hosts.

A step that was computed again never replaces its stored sum while the log has a digest to check. Otherwise
one failed attempt would destroy the sum that the second attempt needs.

A step without a stored sum makes the run save a checkpoint, but only after three good steps in a row.
Saving at once would add a checkpoint in every step to a disk that is already failing.

## What we did not build

- **A copy in another lane.** Checkpoint shards are in two ranks, so they survive a lane that is lost with
  its disks. Stored sums do not. That copy would add 1/G of a gradient to each host's link in every step.
- **A log that names the holders.** Hosts come back in other slots, with old or empty disks. They report what
  they have, and the log holds only a generation and a checksum for each lane. The checksum is needed beside
  the generation, because `accept-loss` lets a run use a generation twice.

## What went wrong

- **Digests were forgotten too early.** The log kept them from the oldest checkpoint on, but sums are kept
  from step 0 until there are two checkpoints. A replay from step 0 then accepted a step that had come out
  differently. The simulator's nondeterministic trainer, which exists for this change, showed it at once: 17
  of the first 3,000 seeds settled a step on top of a wrong state.
- **A rewind hid a recomputed step.** When a replay skipped abandoned steps, it forgot that it had just
  computed a step again, and so would have halted instead of trying once more.
- **The second restore waited again** for a newer checkpoint that the first had already given up on, which
  took 30 s in one seed. It now passes over those at once.
- **The simulator stopped being deterministic.** Its checksums read the padding of reused buffers, which
  nothing had read before. `threads_change_nothing` caught that.
