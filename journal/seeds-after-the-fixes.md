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
