# The campaigns after the second fixes

2027-01-02

About fifty more fixes had been merged. These runs of the simulator had four cores, and are small: 28,000 ordinary seeds and 9,985 with long steps.

| Commit | Seeds | Failures |
|---|---|---|
| e7127fb6 | `--seeds 8000000..8010000` | 4: 8002336, 8002499, 8002522, 8007566 |
| e7127fb6 | `--long-steps --seeds 9000000..9250000`, which are 5,073 | 13: 9003488, 9006059, 9012497, 9028411, 9037130, 9065057, 9070781, 9111726, 9118753, 9134958, 9167249, 9174026, 9198068 |
| 2f013f6a | `--seeds 10000000..10002000` | None |
| 2f013f6a | `--long-steps --seeds 11000000..11050000`, 1,010 | 3: 11010885, 11033568, 11048012 |
| 66254b2e with [a longer limit](#the-limit-leaves-out-the-sync) | `--seeds 12000000..12006000` | None |
| The same | `--long-steps --seeds 13000000..13075000`, 1,492 | None |
| 3992dd78 | `--seeds 14000000..14010000` | 1: 14009287 |
| 3992dd78 | `--long-steps --seeds 15000000..15125000`, 2,410 | 5: 15001605, 15006774, 15025813, 15084707, 15084754 |

Eight seeds had failed before the merge. In 3707, 7101731, 7128602 and 7152233 the run had halted again after an operator's help. They pass at e7127fb6, and we did not check whether the merge has dealt them anew.
The other four still failed there, and are in the table below.

## The causes

| Cause | Seeds | Now |
|---|---|---|
| [Gross errors that vary pass for noise](bugs/varying-gross-errors-pass-for-noise.md), and commit | 8002499 | Fixed for this seed, and open in part |
| [A lone group outruns its standbys](bugs/a-lone-group-outruns-slow-frames.md) | 9012497, 9006059, 9070781, 9198068 | Fixed. The three drains pass with the fix, and were not traced further. |
| [A pass uses up the wait for a sum](bugs/a-pass-uses-up-the-wait-for-a-sum.md), and the run halts | 11010885 | Fixed |
| [A return waits twice for a slow disk](bugs/a-return-waits-twice-for-a-slow-disk.md) | 187366, 9028411, 9065057, 9118753, 9134958 | Fixed |
| The same, and the limit leaves out the sync | 7100465, 7115735, 8002336, 9003488, 9037130, 9111726, 9167249, 9174026 | They pass with the fix and the longer limit. |
| The limit leaves out the sync | 7102584, 11033568, 11048012, and the six of 3992dd78 | They pass with the longer limit. The second and third were not traced. |
| A hang in the step of a return, on slow disks | 8002522 | Open, as checks-a1 |
| A check of 22 s, and a second exchange on a narrow link | 8007566 | Open, as checks-a1 |

## The limit leaves out the sync

After one failure, the checker demands a commit within 30 s and the time of a step. One seed in ten has disks that take up to two passes to sync a sum.
Every commit waits for that sync, for up to 21 s, but the checker's time of a step does not include it. In 9037130, steps took 21 s without any fault, and the limit was 40 s.

The longer limit adds the time of one sync, up to 21 s, for those disks only. It changes no seed's course. It is a change to a checker, so it was written as a commit of its own for a second reader.
That reader accepted it: a step without any fault includes the same sync, and the 30 s of one failure are measured beyond such a step.

## Fresh seeds after those fixes

A second reader ran these on two cores, and traced each failure before changing anything.

| Commit | Seeds | Failures |
|---|---|---|
| 1cffb9a1 | `--seeds 30000000..30017000` | 1: 30014349 |
| 1cffb9a1 | `--long-steps --seeds 31000000..31270000`, 5,379 | 1: 31186067 |
| cdbe4f31 | `--seeds 0..3000`, and `--long-steps --seeds 32000000..32015000`, 275 | None |

| Cause | Seeds | Now |
|---|---|---|
| [The group that is cut off is kept](bugs/the-cut-off-group-is-kept.md), because it has just voted | 30014349 | Fixed |
| A batch raises in the step of a return, so two checks precede the wait for disks that take over 21 s to sync | 31186067 | Open, as checks-a1 |

## CI on an overloaded machine

At a load above 100 on 32 cores, `a_blackout_in_mid_save_is_restored_through_more_faults` failed once, with all five promises held. The election after its blackout took three seconds,
so the new leader committed the step that had been in flight after the drill's seven seconds. That commit ends a drill, and the fault that waited for the restore never struck. The test is unchanged.
At a load near 200, 18 tests of PyTorch ran out of time, nearly all before their groups had first trained, and that run was ended.

## Fresh seeds after the fixes to slow disks, noise and stops

Another reader ran these on two cores, and read the trace of each failure.

| Commit | Seeds | Failures |
|---|---|---|
| 86fdfdfa | `--seeds 40000000..40007000` | 1: 40004528 |
| 86fdfdfa | `--long-steps --seeds 41000000..41130000`, 2,637 | 2: 41076339, 41103896 |

| Cause | Seeds | Now |
|---|---|---|
| [A new leader lists a lone checkpoint](bugs/a-new-leader-lists-a-lone-checkpoint.md) | 40004528 | Fixed later, as sums-d5 |
| The step of a return has a check, with passes of 17 s and disks that take 28 to 29 s to sync | 41076339, 41103896 | Open, as checks-a1 |

All three also fail with the main changes of stalls2-d2, stalls2-d3, noise2-d1 and stops2-d3 taken out.

At 616fe4a6, one of the seeds `50000000..50022000` failed. In 50000107 no step committed for 30 s after a round was redone, on disks that take 9.6 s to sync a sum. It has no check. One disk was still syncing its copy of the step before, and had two files of the ended round ahead of the new one, so the commit waited for four syncs. That is the [queue of sums](bugs/a-sum-queues-behind-a-redone-rounds.md), which is open with checks-a1.

## After the fixes to stops

Seeds 61000000 to 61029999 ran on 1ac56f74 with the fix to restores-e1. Two failed, also without that fix. Later changes have dealt both anew, and they pass.

| Cause | Seed | Now |
|---|---|---|
| The step of a return has a check, with passes of 18 s and disks that take 29 s to sync | 61004209 | Open, as checks-a1 |
| Both copies of a shard rotted, and the second was found 0.25 s after a leader had taken office with `accept-loss`. `check_listed_after_loss` takes that for a file that the lost commits removed. | 61023742 | The checker's mistake, which is not mended |
