# Whichever disk is faster

2027-01-10

**The problem.** A commit needs one copy of each stripe of the gradient log, and two disks write each. But three waits still depended on one particular disk:

1. A vote waited for its own disk for a quarter of the step, up to 1 s. With one disk whose sync took 250 ms, a commit took 258 ms in place of 10.
2. The next commit waited for the second copy, for up to 1 s from the start of its step.
3. A sender's next vote waited as long for its keeper's disk.

The last two matter only if a step is shorter than the slow sync. They are back-pressure: a disk holds two unsynced files, and skips any further one.

## The vote

| Option | Result |
|---|---|
| Every late host says `Writing` before its vote | Not built. With syncs of several ms nearly every host is late, and the leader would keep three maps with an entry for each of them, between the last vote and the commit. |
| **The leader waits until each lane has a first copy**, and hosts speak up only after `sum_write_s` | Chosen. The leader's test is one comparison of counts. In a lane with a failed disk nobody may be writing, so there hosts still speak up before they vote. |
| The vote does not wait at all | It worked, but every report of a sync then needs a message of its own, even from a disk that takes 0.1 ms. |
| **The vote waits 1 ms** | Chosen. That is what a later report lingers in a lead, which sends all that have come in that time in one message. |

Without that millisecond, three simulated tests with fixed seeds failed, because more messages shift the random draws. We ran two of them on 200 seeds each.
Undeclared noise cost a host in one seed, both before and after. A step committed after a change of leader amid a dispute in two seeds after, and in none before. That is too few to tell a cause from chance, and we did not trace them.

A report of a sync used to wake the leader, and a wake that commits nothing scans the hosts. Now only the report that ends the wait does.

## The later copies

| Option | Result |
|---|---|
| Never wait for them | Not built. With short steps, each stall of a few steps would skip copies. Those steps are not durable, so the run would save a checkpoint every 20 steps. |
| Queue more files | Not built. A file holds its step's sum in memory, and no queue helps a disk that stays slow. |
| **Wait, but charge the disk** | Chosen. The time for which at most a quarter of the disks hold up commits is their debt, and a tenth of all time is forgiven. At `sum_write_s` the disk loses its stripe, as a full one does. |

A keeper now releases its sender when it is ready to vote, and tells the leader that it is behind. So the leader has both waits, and can tell one slow disk from disks that are slow alike.

The first version kept the old test of whether a stripe "has a second copy". The keeper's copy passed for that, although it is often on the sender's machine. So the slow disk was never waited for, never lost its stripe, and skipped seven files in ten, and the durable step moved only with checkpoints.

## The coordinators' disks

A follower's slow disk delays nothing, but the leader's blocks its only thread. Syncs of 80 ms there left 77% of the pace for good.

| Option | Result |
|---|---|
| The leader syncs on another thread, and commits by its followers alone | Not built. Every rule of the rejoin gate assumes that a write is durable before any later effect. |
| Use the stalls that replicas already exchange | Not built. Those are maxima, and a leader stalls on its own work too, so the lead would go round on a busy machine. |
| **Compare the median of nine syncs, and hand over** | Chosen. Only a leader with a slow disk sends anything. The price doubles with each hand-over, in case something else keeps giving it the lead. |

## Results

With PyTorch on four groups, steps of 1.25 s and paced disks, a commit waited 15 ms with sound disks and 18 ms with one sync of 250 ms. That is one run on a crowded machine. Three kills of all processes just after a commit redid no step.

The same shape, in three turns on a crowded machine, with development builds. Each cell is the median wait for a commit in one run, in ms. The later build also writes stripes in halves.

| | Sound disks | One sync of 250 ms |
|---|--:|--:|
| 32029722 | 15.4, 17.2, 14.0 | 260.7, 263.3, 262.6 |
| 06bd55c6 | 11.7, 13.3, 13.5 | 13.9, 18.0, 13.0 |

With one disk that takes 0.4 s for a sync, a PyTorch run with steps of 0.54 s kept 101% of its pace, where it had kept 67 to 71%. With syncs of 80 ms on the leader, the lead moved and the run kept 100%, where it had kept 77%. Each is one run on a crowded machine.

At 48 groups of 512 scripted workers, with syncs of 10 to 20 ms that all end after the votes, the time from the last vote to the announcement rose by 15 ms, from 25 to 40. So the leader adds nothing to the syncs themselves (`spareline-leader-load --free launch --steps 8 --sync-ms 20 steps`, a development build on a crowded machine).

In the simulator, one disk with syncs of 250 ms adds under 5 ms to steps of 1 s and of 50 ms, with and without leads, and the durable step stays within two of the committed one.

**What is left.** A keeper that is a spare does not vote, so its sender still waits for its disk.

## Where the first version cost durability

We ran 860 simulated cases on this code and on its parent: 1 to 5 groups, 1 to 4 ranks, steps of 0.1 s and 1 s, with and without halves, and one or two slow, full or hung disks.
The figure is how many steps the durable step lagged at most, some time after the fault. No committed step was at risk from a power cut alone, but a lost disk on top would have cost those steps.

| Case | Parent | First version | Now | The rule |
|---|--:|--:|--:|---|
| 2 groups, steps of 0.1 s, one sync of 250 ms | 1 | 27 | 1 | A disk is passed over only if two others can replace it |
| The same with 2 ranks and halves | 1 or 25 | 297 | 1 | The same |
| 3 groups, steps of 1 s, one sync of 0.7 s for each half | 1 | 15 | at most 4 | A disk that skips a file again after it had recovered loses its stripe |
| 3 groups of 2 ranks with halves, one full disk | 1, or about 300 if it was a keeper's | 307 | at most 4 | The leader names a keeper in another group |

Halves had made the last case the usual one, since both hosts of a pair now send to their groups' other rank.
The first rule has a price. With two groups and one sync of 250 ms, 10 s had 35 steps before. They have 17 with halves, because the simulated disk takes as long for a half as for a whole.
