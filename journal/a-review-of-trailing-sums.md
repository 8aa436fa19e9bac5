# A review of trailing sums

2027-01-08

This checks [sums behind the commit](sums-behind-the-commit.md). The reviewer wrote none of that.

## A sound run halted

A batch-size schedule may be edited for batches that no group has reached. After a restore from a checkpoint that is older than the edit, a new process
trusts its own schedule only if its first pass is compared with the log. That was so only where the last step's sum was loaded. If the sum was lost, the step was
computed again, and the schedule was refused.

| Option | Result |
|---|---|
| Trust every pass that a replay computes | An edit for batches that are used is no longer refused. |
| Save a checkpoint at each edit | It leaves a window until that checkpoint is complete. Not built. |
| Trust such a pass if the script has not changed since the last commit | Taken. It is the very condition under which a loaded step is compared. The round says so. |

The test now runs under the default, with the last sum kept and lost, and with an edit that is in time or too late. Without the fix it fails for a lost sum and a timely edit.

## One death left a gap in the sums

A disk that is behind takes one more file in the first round of a generation, whose commit then waited until it had caught up. With sums that trail, only the second commit
waits. So a sound disk with a sync of 0.9 s, whose partner had died, skipped the second round's sum in two of five staged cases. It now takes that file too.

## The changed tests

| Change | Verdict |
|---|---|
| The test of an edited schedule named `"sync"` | It hid the bug above. Undone. |
| The wait for full strength, after a hang in an evaluation | The product and its manual do leave such work to its owner at the quorum, so the former limit was wrong. But the new one also excused scripts that take over from a late owner. Narrowed. Seed 715 has since come to draw other faults. |
| A majority that differs on another batch convicts nobody | It only turns a conviction into a dispute, in which nothing commits. So the weights are as safe. If two machines err in one step, one that errs only once may now go unblamed. We read this, and staged no new case. |
| Tests of stored sums, of late hosts and of a changed first batch name `"sync"` | They assert that no step is redone, which only that mode promises. Their assertions are unchanged. Under the default 22 of the 32 staged ones pass, and ten fail at an assertion about the last step. The loss of a lane and a writer that is behind now have tests for the default. |
| The open bug of samples on slow disks names `"sync"` | As strict for that mode. |
| Offsets in damaged files | They still damage a block, and leave the trailer whole. |
| The simulator's check that a vote follows the sync is for `"sync"` only | Right. A new check at each commit covers both modes. |
| The outside checkers count only sums that were finished before the restore | Right. But the promise checker then allowed a rollback of any length. See below. |

## Staged counterexamples

Most run at four moments after a commit, with syncs of half a step and of two steps, and with kernels that never repeat their bits.

| Between a commit and its sync | Result |
|---|---|
| A change of leader and then a blackout, or both at once | At most one step is redone. |
| Both writers are drained, or the run is rewound, and then a blackout | The same. |
| A stop of either kind, or SIGTERM to all hosts | Nothing is redone. |
| A second blackout in the restore | No durable step is redone. |
| Disks bring the synced sum of an aborted round to the restore that seeks that step's sum | It is not loaded, because files and reports carry the generation. |
| All copies of a slice but one are lost | No restore and no rollback. |
| Both writers die, and the others train on | The status warns, and a save follows. A blackout before that save redid three steps. |

The last row is the guarantee's stated exception, but it was worded too narrowly. A sum that both writers had synced is lost to the log too, if the leader dies with them
before the next commit lists it. Only the last step's sum is sought after a restore. Seeking every unlisted sum would mend that case, though not a loss of power. We reworded the guarantee.

## The promises

| Promise | Id | Judged from outside |
|---|---|---|
| No committed step gets other weights, and no sample is lost | B3, D78 | Yes |
| A step is rolled back only if its state and its sum are gone | D76 | Yes |
| No rollback passes what was stored, pinned or confirmed | D77, D80 | Yes |
| A blackout that loses no disk redoes at most one step, or none with `"sync"` | D87 | Added |
| It redoes no durable or evaluated step | D88 | Added, but for `run.stop()` |

We ran nine seeds of `restores`, five of `rollbacks` and seven of `losses`: eleven after the first fix, and three of those after both. No promise was broken. One seed of `losses` first ended the checker, which drew
a worker that had stored no stripe. It now draws among those that have.

D87 and D88 catch doctored records. But no real run gave them a rollback to judge: ten kills of all hosts just after a commit redid nothing, since a killed process leaves its
writes in the page cache. So only the simulator and the tests with hung disks cover a sum that is lost before its sync.
