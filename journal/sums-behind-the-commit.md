# Sums behind the commit

2027-01-08

**The problem.** Each vote waited until its step's sum was on three disks, one of them across the network. With 48 groups a stripe has 130 MB,
and some machines received eight at once, so we estimated 520 ms on a step of 5 s. Two groups of two ranks measured 148 ms. Writing during the
backward pass is not enough, because under accumulation the gradient is final only in the last micro-batch.

We [once had](bugs/the-last-step-gets-other-weights.md) a commit that did not wait, and gave it up because a blackout could then give a committed step other
weights. [Rollbacks](rolling-back.md) have removed that reason.

## The modes side by side

These are milliseconds for a step in the simulator, with four groups of two ranks, as the mean of 20 steps. A simulated file costs 9/8 of the sync.

| Pass and sync | `"off"` | `"auto"` | `"sync"` |
|---|--:|--:|--:|
| 1 s, 8 ms | 1,040 | 1,040 | 1,049 |
| 1 s, 400 ms | 1,040 | 1,039 | 1,490 |
| 5 s, 520 ms | 5,185 | 5,181 | 5,765 |
| 1 s, 2 s: the disks set the pace | 1,039 | 2,250 | 3,290 |
| 10 ms, 50 ms, and one host 16 times slower at both | 168 | 167 | 1,068 |

| With G groups | `"off"` | `"auto"` | `"sync"` |
|---|---|---|---|
| A host writes, in gradients a step | 0 | 3/G | 3/G |
| It sends | 0 | 1/G, after the commit | 1/G, before the vote |
| A machine of eight hosts writes, with 48 groups and gradients of 3.1 GB | 0 | 1.56 GB | 1.56 GB |
| Log entries a step | 1 | 1, or 2 if it takes over about `sum_write_s` | 1 |
| A blackout redoes | All since the checkpoint | At most one step | Nothing |

These are real processes, by `experiments/exchange_cost/timeline.py`, without saves, on an otherwise idle VM with 32 AMD EPYC cores and several jobs at once. Each figure is the median step of one run, in ms.
The jobs shared the memory's bandwidth, which moved an update by up to 50 ms. So read the brackets, which have the time from the end of the exchange to the start of the update.

| Shape | Plain DDP | `"off"` | `"auto"` | `"sync"` |
|---|--:|--:|--:|--:|
| `short` | 140 | 160 (8) | 148 (6) | 162 (12) |
| `clipped` | 633 | 706 (5) | 645 (10) | 656 (21) |
| `uneven` | 760, 775 | 812 (6) | 814 (12), 832 (13) | 850 (23) |
| `cpu-bound` | 925, 927 | 917 (4) | 945 (9), 933 (6) | |
| `slow-disk`, on a busy machine with shared cores | | 2,965 (270) | 3,043 (306) | 3,925 (1,032) |

## What each part gains

- **The next commit waits, and not this one.** That is the difference between the last two columns above.
- **Two copies of three.** No vote waits for its own disk. A host that is behind says so before it votes, and the leader counts the copies. That is the last row.
  A sender's vote still waits for a keeper that owes the step before, until `sum_write_s` after the copy left. Otherwise keepers, which have twice the
  syncs, would fall behind and be skipped, and the loss of a lane would cost more than a step.
- **The keeper's copy leaves after the commit,** so it competes with no vote, and an aborted round sends none. We did not time that by itself.
- **Senders take turns by rank.** With 48 groups of 512, a machine keeps at most five copies in a step, where it kept eight.
- **A sum is sought after a restore.** The run state remembers the round whose sum it lacks. Hosts read, check and sync their files of that round before they list their disks.
  So a crash of processes redoes nothing once the bytes have been written. Without the check, a file that a loss of power had torn would pass for a sum, and the run would wait two minutes for it.
- **Pinned memory** is registered at its exact size: three gradients, where PyTorch's allocator took 4.1 at 3.1 GB and 5.9 at 4.4 GB.

## What we did not build

- **The checksum in the vote.** Hosts already report each file. Those reports are now off the critical path, and a keeper or an evicted host has no vote to carry one.
- **Waiting for a machine's boot** for a sum that the log does not list. It would save one step at most, so absent writers get `sum_holder_s`.
- **Less pinned memory for spares, or without stored sums.** Every participant needs whole sums in host memory as soon as one group is out, and pinning then would add seconds to a recovery.

## What went wrong

- **A blackout redid two steps.** The leader stopped waiting for the disk of a host that had died, and committed the next step on votes that it already had. A staged blackout at every 170 ms of a step showed it.
- **The leader proposed one entry without end,** for the sum of a replayed round that was still in flight. Three of 2,000 seeds showed it.
- **A drain never ended,** because some sum is always trailing. Only a host that has just stopped working is now kept for it.
- **Two tests had passed by luck,** and the new timing changed their draws. A script whose passes scatter got a sound machine convicted in 12 of 100 seeds under the former rule, because two groups
  agreed by chance. A majority that differs on another batch now convicts nobody. And the simulator demanded full strength within two minutes of a hang in an evaluation that is left to its owner for `user_code_s`.
