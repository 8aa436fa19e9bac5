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

Without that millisecond, three simulated tests with fixed seeds fail. [We traced them](#the-tests-that-fail-without-the-wait), and no check depends on the wait.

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

This change alone, 0aa5ab4d against its parent, with release builds in turns on a machine of its own: with sound disks a commit waited 6.8, 8.8 and 6.2 ms, against 18.4, 11.6 and 9.3.
With one sync of 250 ms it waited 8.2 and 9.3 ms, against 256. The other three runs with a slow disk were cut off by too short a limit on the benchmark's time.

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

## The tests that fail without the wait

Other messages shift the simulator's random draws, and each of the three tests needs lucky ones. With other seeds, each also fails on 32029722.

**`hosts_with_exact_kernels_have_no_noise_whenever_the_leader_changes`** scales each result by a random factor from 0.95 to 1.05, and expects no commit after a dispute.
With two groups and seed 3, step 4 commits at 12.1 s, before the test crashes the leader. These are the norms that the hosts reported, and the tolerance is 1%:

| Batch | Try | By g0 | By g1 | Apart |
|---|---|--:|--:|--:|
| g1's | First | 2.692 | 2.576 | 4.3%, so the step is retried |
| g1's | Second | 2.715 | 2.711 | 0.2% |
| g0's | Second | 2.059 | 2.047 | 0.6% |

Both checks of the second try had ended before the commit, and both agreed. Since g0 was also within 1% of its first result, the leader saw what it would see if g1 had erred once.
[The rule](../crates/coordinator/core/src/leader/verification/README.md#when-groups-disagree) then lets the step commit. This is [an error that all compared machines share](bugs/faulty-arithmetic-that-stays.md), so the test's claim holds for most seeds but not for all.

Seed 181 is alike. So are seeds 296, 378 and 401 on 32029722, where the leader changes amid the dispute: in each, the last try agrees on both batches, and one host has repeated its result.

| Code, with two groups | Seeds that commit within three tries |
|---|---|
| No wait | 5 of 600 |
| The wait of 1 ms | 6 of 600 |
| 32029722 | The same 6 of 600 |
| 32029722, `stored_sums = "off"` | 3 of 300 |
| 32029722, `stored_sums = "trailing"` | 2 of 300 |

The leader crashed after 0 to 14 s, as in the test. Without the wait, none of 80 runs with three, four or six groups committed.

The log keeps only the results of disputed batches. With seed 3, both hosts were over 3% from their first results for g0's batch, and the leader no longer knew those. To keep them would make such commits rarer. We have not tried it.

**`undeclared_noise_halts_the_run_names_its_size_and_seldom_costs_a_host`** allows no blamed host in 12 seeds with two groups. With seed 6, one host got three results within 0.8% of each other.
A spare then came within 0.2% of one of the other host's results, and the two outvoted it. That happens in 1 of 120 seeds, both without the wait and on 32029722.

**`a_group_on_trial_is_slack_that_a_fault_can_use`** fails before its fault. It waits until both slow groups sit out the same step, but with seed 0 their hosts are replaced one step apart, and that never happens.
Only two of six seeds reach that state, with the wait, without it and on 32029722.
