# Fresh seeds after the fixes

*2027-01-02*

These campaigns shared their machine with other work, which changes no result of the simulator. None is the million seeds that the last fix still needs.

| Commit | Seeds | Failed |
|---|---|---|
| 1a5f0eb8 | 60000000..60180000 | 15 |
| dbbb66e5 | 65000000..65090000 | None |

| Seeds at 1a5f0eb8 | What the checker said | Cause |
|---|---|---|
| 60014952, 60042099, 60081637 | A host could take the second copy. | [sums-d5](bugs/a-new-leader-lists-a-lone-checkpoint.md), now fixed. They fail again without that fix. |
| 60121344, 60175381 | The same | Not traced. Both pass at dbbb66e5. |
| 60032373 | A needless restore | [restores-e1](bugs/a-replaced-host-is-forgotten-with-its-copy.md), now fixed |
| 60011142 | Full strength did not come. | [stalls2-d5](bugs/a-cut-off-group-outlasts-a-late-one.md). It passes at dbbb66e5. |
| 60142703, 60146541 | The same | The only group was cut off from most spares, which were blamed in turn, some twice, before one that it could reach was tried. That is the open rest of stalls2-d5. |
| 60042261, 60149794, 60174318, 60177493 | No commit for 30 s | A check, on disks that take 14 to 36 s to sync a sum. That is [checks-a1](bugs/checks-make-a-long-step-late.md). The second and the fourth still fail at dbbb66e5. |
| 60177208 | The same | A hang in the step of a return, on disks that take 31 s. It passes at dbbb66e5. |
| 60127908 | The same | Not traced. It passes at dbbb66e5. |

A change of the product can deal a seed anew, so a seed that passes later does not by itself show a fix.

In 30,000 more seeds from 61000000, at 1ac56f74, two failed. Seed 61004209 is checks-a1. In seed 61023742 the checker was wrong: after `accept-loss`, `check_listed_after_loss` takes a shard
whose two copies have rotted for one that the lost commits removed. That check [has been mended](bugs/the-checker-takes-rot-for-a-removal.md).

## At 17f4196f

| Seeds | Run | Failed |
|---|--:|--:|
| 70000000..70260000 | 260,000 | 7 |
| Those with long steps in 70900000..70926000, 72000000..72120000 and 80000000..81900000 | 40,835 | 12 |

The trace of each was read, and the last five are in the sections below. None is a wrong commit. The first lost one copy of a stored sum, and one is a known bug that keeps groups out.

| Seed | What the checker said | Cause |
|---|---|---|
| 80958255 | The run removes a stored sum. | [seeds-f4](bugs/a-zombie-gets-a-copy-of-a-sum-deleted.md), now fixed. The seed passes. |
| 80011374 | The copies stay in one rank. | [seeds-f3](bugs/copies-stay-in-one-rank-beside-leaving-hosts.md), now fixed. The seed passes. |
| 70037347, 80854611 | No commit for 30 s | [An outlier in a trial](bugs/an-outlier-in-a-trial-takes-three-passes.md), which is checks-a1. A fix let a wrong gradient commit, and was taken back. The second seed has the same entries, with two groups on trial; its gradients were not looked at. |
| 80017745 | The same | With passes of 17 s, one step had the check of a NaN and then that of a loss spike. That is checks-a1. |
| 80980399 | The same | With passes of 15 s, the check of a loss spike waited twice for disks that take 20 s. That is checks-a1. |
| 80028899 | The same | On disks that take 20 s, one lane had begun to sync the sum of a round in which another's loader raised. The redone round's sum [waited behind it](bugs/a-sum-queues-behind-a-redone-rounds.md). That is checks-a1. |
| 70159506, 81076232, 81136067 | The same | A hang, a trial or a check on disks that take 30 s to sync a sum. They look like checks-a1, but their messages were not read. |
| 70167368 | Full strength did not come. | The only group left could not send to any other host, for good. That is [stalls2-d5](bugs/a-cut-off-group-outlasts-a-late-one.md). The cut went one way, and the status did not name the host. |
| 80285977, 70161460 | A host could take the second copy. | On links of 2 Mbit/s without `link_mbit`, a copy for an earlier save timed out during a stop, after that save had taken 60 s. The leader then took the store for the second node, [as documented](../docs/CHECKPOINTS.md#commands). The checker does not know that a copy to a healthy host can fail. The second seed, at 1 Mbit/s, also lists an earlier save during its stop; its messages were not read. |
| 70119854 | Full strength did not come. | After 110 steps on full disks, the run replayed from step 0. It got on steadily, at 1.3 s a step, since each disk synced two files of 0.5 s for each. The simulator's limit for a recovery counts no syncs. |

The last two rows are the simulator's demands and not the product's faults. We have not loosened either, so such seeds still fail. They are seeds-f6 and seeds-f7 in the [known issues](bugs/open-at-fcbdf770.md#tests). With the fix of seeds-f3, `72500000..72503000` passed, and with that of seeds-f4 too, `72600000..72603000`.

## A second reading

A second reader agrees about those three seeds. In 70161460, the save of step 32 had begun by 725 s, and the leader gave up on a copy that it had asked for at 786 s only at 853 s. Such a checkpoint is
[not complete](../docs/GUARANTEES.md#2-checkpoints-are-whole-and-on-two-nodes-and-restores-use-the-newest) until the store or a second host has all of it, so no promise is broken.
In 70119854, the replay had reached step 69 of 110 at an even pace, and nothing promises how long a replay takes. A checker that excused either would be less strict than today's, so both stay.

Two more seeds failed at 17f4196f, both with no commit for 30 s. Both look like checks-a1.

| Seed | What the trace shows |
|---|---|
| 70197689 | With passes of 16 s, a loss spike came in the step in which a group returned. Its check was not over after one more pass. |
| 81208483 | With passes of 18 s, a group returned after a NaN. Its step had one check and then another. Its messages were not read. |

## The last three seeds

All three also fail with the fixes of seeds-f3, seeds-f4 and seeds-f5. None loses a commit or a confirmed command.

| Seed | What the checker said | Cause |
|---|---|---|
| 70231968 | A rewind to a pinned checkpoint did not come. | The rewind was refused, and the run trained on. Only the store had the checkpoint. On links of 1 Mbit/s without `link_mbit`, its downloads queued behind copies of a later save, and exceeded [`shard_transfer_s`](../docs/CONFIGURATION.md#runtimeouts). In a trial in which the operator asked once more, the rewind came and the seed passed. The simulator asks only once, which is seeds-f9. |
| 81873837 | The copies stay in one rank. | The checker [took an outage for calm](bugs/the-checker-takes-an-outage-for-calm.md), and has been mended. The seed passes. |
| 81660685 | No commit for 30 s | With passes of 17 s, on disks that take 38 s for each file, both hosts of a stripe were still syncing files of the step in which a group had returned. The next commit [waited for them](bugs/a-sum-queues-behind-a-redone-rounds.md), and came after 77 s, where the checker allows 73 s. That round was not redone. We count it as checks-a1. With a longer limit, the rest of the seed passed. |

With those three fixes, `75000000..75003000` passed.

## At 4e9e0b02

The coordinators' and the hosts' decision code has not changed since this commit.

| Seeds | Run | Failed |
|---|--:|--:|
| 76000000..76050000 | 50,000 | 1 |
| Those with long steps in 83000000..83200000 | 3,998 | 1 |

Neither is a wrong commit. In seed 76004664 a host hung, with passes of 15 s and disks that take 20 s, and the redone round was over 30 s late. That looks like checks-a1.
In seed 83014355 a stop on links of 3 Mbit/s left a second copy to the store, which looks like seeds-f6. Their traces were read, and their messages were not.
The aim was a million seeds and 100,000 with long steps after the last fix. That was not reached.
