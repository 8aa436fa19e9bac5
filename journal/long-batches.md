# Long batches

2027-01-08

**Problem.** With no fault at all, a run in which 1% of the batches took twice as long wore down to one group. The group that met such a batch was evicted,
came back to the same batch and the same deadline, and was evicted again. So were the groups that checked it. The second lateness made the host "slow",
and since a PyTorch pass cannot be interrupted, it had mostly lost its slot 0.7 s after the first. `late_min_s` was no remedy, because a quarter of a step capped it.

One late pass cannot tell a long batch from a slow machine. It takes a second pass that changes one of the two.

| Option | Verdict |
|---|---|
| Give `late_max_s` to every group that returns, and to every checker | A prototype of 14 lines: 930 batches in place of 705. But a slow or hung host returns too, and then holds up every group for 20 s. The host is still blamed. |
| Give it only to a batch that has been late | Not built. The same, since that is the batch that a slow host returns to. |
| Wait until the host is late with two batches in a row | Not built. A straggler is waited for once, and with 2% of long batches one in fifty is blamed anyway. |
| Change the machine: another group computes the batch beside its owner | Not built. It needs a new kind of round, and a batch that hangs would take a second group with it. |
| **Change the batch: the group returns by a trial, and then its batch gets `late_max_s`** | Chosen. Trials existed. A slow host fails its trial exactly when it used to fail its second try, and the trial replaces the check, so the long pass is made once. |

The log remembers the late batch, so a new leader does. The first lateness counts against nobody. If the batch later takes the usual time, it counts after all,
so a machine that hiccups twice is still replaced.

## What it gains

Batches trained in 600 s in the simulator, with passes of 1 s and a quorum of half. None of these loads was used to choose a constant. *DDP* waits for every batch.

| Load | Groups | Before | After | DDP | Failures counted against hosts |
|---|--:|--:|--:|--:|--:|
| 1% take twice as long | 4 | 1,755 | 2,169 | 2,248 | 46, now 0 |
| | 16 | 5,554 | 7,977 | 8,160 | 156, now 0 |
| 0.3% take eight times as long | 4 | 923 | 2,062 | 2,136 | 104, now 0 |
| | 16 | 4,141 | 6,597 | 6,928 | 365, now 0 |
| 5% take 1.6 times as long | 4 | 1,971 | 2,065 | 2,136 | 22, now 0 |
| | 16 | 6,955 | 6,986 | 6,992 | 3, now 0 |
| Log-normal, sigma 0.25 | 4 | 888 | 902 | 908 | 4, now 0 |
| | 16 | 2,983 | 3,061 | 3,056 | 8, now 0 |
| Log-normal, sigma 0.5 | 4 | 637 | 666 | 672 | 14, now 0 |
| | 16 | 1,820 | 1,890 | 1,968 | 18, now 5 |

Those five were the rule for stragglers: a third of the batches were over its limit, so some group had five in a row every 15 steps or so. The limit now allows twice the median
change of the groups' own times from one step to the next, which is about zero with even batches, however unequal the machines are.

With real processes on a crowded machine, four groups, passes of 1 s and one run of 200 s each:

| Load | Batches before | After | Longest absence of a group, in steps |
|---|--:|--:|--:|
| 2% take 2.5 times as long | 498 | 666 | 75, now 3 |
| Log-normal, sigma 0.5 | 338 | 425 | 36, now 4 |

## What it costs

Seconds from the fault, with 4 and with 16 groups:

| Fault | Group evicted, before and after | Host replaced, before | After |
|---|--:|--:|--:|
| Twice as slow | 2.25, 1.95 | 5.15, 4.70 | 5.15, 4.70 |
| Ten times as slow | 2.25, 1.95 | 5.25, 4.70 | 5.35, 4.70 |
| A hang that can be called off | 1.20, 0.85 | 3.95, 3.65 | 4.05, 3.65 |
| A hang that cannot | 1.20, 0.85 | 2.00, 1.65 | 2.30, 2.40 |

Until its pass ends, a host in a long batch looks exactly like that last hang, which is every hang in PyTorch. The first version let it keep its slot for `late_max_s`, on the wrong guess
that one absent group costs little. A hung group was then out for 21 s, and the outside drill `hang-spares` ended a group short.

But to lose a slot is not blame. A ready spare now takes over without a fault being logged, and the batch keeps its `late_max_s` on the new host. The options differ in how long the pass may last first.
Each cell has 4 and 16 groups. The loads were drawn anew, and none counted a failure against a host.

| A spare takes over after | Hung host replaced, s | Its group back, s | 1% twice as long: batches | Resyncs | 0.3% eight times as long: batches | Resyncs |
|---|--:|--:|--:|--:|--:|--:|
| `late_max_s` | 20.95, 20.60 | 22.80, 22.55 | 2,137, 8,027 | 0, 0 | 2,063, 6,701 | 0, 0 |
| A heartbeat timeout, as before this entry | 1.85, 1.50 | 3.15, 2.80 | 2,137, 8,010 | 0, 11 | 2,087, 6,780 | 7, 12 |
| **That, in a pass of over two steps** | 2.30, 2.40 | 4.15, 3.85 | 2,137, 8,027 | 0, 0 | 2,084, 6,859 | 7, 14 |
| That, in a pass of over three steps | 3.30, 3.50 | 5.20, 4.90 | 2,137, 8,027 | 0, 0 | 2,077, 6,844 | 7, 14 |

The other three loads gave the same batches under every option, with at most four resyncs. Two steps cost a hung group one step more, and spare a batch of twice the usual length a resync,
which is nearly free in the simulator but not with a large model. These loads chose that constant.

A pass that has had `late_max_s` already stays on its host, or it would hold up the run once for every spare. The ranks of a group give way together:
when each went by itself, the first move made the others look like a second try, and they stayed.

At the quorum nobody is evicted, and a spare that is ready still takes over from a late host, unblamed. To wait there would make every hang cost 20 s for all groups.

A batch beyond `late_max_s` stalls the run three or four times for 20 s before it is skipped. Each host gets a second try, because its first may have compiled a new shape.
To train on it would take a wait of up to `load_batch_s` for all, which a hang would get too.

## What went wrong on the way

- A spare that was late in its trial was excused each time, because the trial's batch committed and took the record with it: 272 evictions in ten minutes, where 12 are allowed.
- Another new group's check ended the late group's trial. Its own batch then had the deadline of the check, and the run went round in that circle. All new groups of such a step now get a trial.
- A trade of slots moved a host that was still in its long pass into a healthy group.
- `late_min_s` was at first a floor of the limit for stragglers too. With a floor of 3 s, two tests on the fake GPU then kept a GPU that made every step many times as long, and one did so even at 4.9 s a step.
  Probably a GPU's peers wait for it inside their own passes, so that it seems less far behind than it is. The floor now holds for deadlines only.
- A long batch that had been waited for made its checker late. A check now gets the time that the owner took.
- Random seeds found that the other ranks of a late group were given up at the quorum, and a panic in the replay of a run that had shrunk.

    cargo test -p spareline-sim --test simulated lateness

## A second look

A grid of 210 runs crossed seven shapes with passes of 1 to 30 s, one long batch, and a change of leader or an outage. No batch within `late_max_s` was skipped. It and the seeds found three faults:

- **At the quorum, spares took turns.** Each began the batch anew, and was replaced by the host before it. A batch 40 s too long halted the run, and one that doubled a pass of 12 s stalled it for 277 s. Without a spare both were trained.
  A batch now changes hands twice at most. A third host that hangs in it is given up like any that the quorum needs.
- A rewind during a long pass got its host blamed as hung.
- So did a late rank that then waited for its mate in the update, under the short deadline that was meant for a late update.

Left as it is: `late_max_s` does not grow with the step, so with passes of 30 s a batch of twice that length is skipped. And an outage that begins while a long batch is under way can count a few failures against sound hosts.
