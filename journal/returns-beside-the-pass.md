# Returns beside the pass, and one budget for each step

2027-01-08

**Problem.** A group that returned was checked by a second pass of all groups, unless steps took 10 s. With long passes, a group that owed a check or failed its trial made a step over 30 s late.
Each check had a time limit of its own. All figures here are from the simulator, whose time is exact.

## Every return is a trial

The threshold of 10 s rested on a wrong guess: that in a short step a second pass costs less than a group that sits out. Both grow with the step. The first costs a batch of every group, and the second one batch, so a trial wins even between two groups.

    cargo run --release -p spareline-sim --example frequent_faults

Batches trained with passes of 1 s and a fault every 10 s, as a share of those without faults. Both sides commit in the trial's own round. *After* also has the detector's changes below.

| Fault | 4 groups, before | After | 16 groups, before | After |
|---|--:|--:|--:|--:|
| Kill | 86.7% | 94.3% | 88.9% | 98.6% |
| Pause | 84.5% | 91.7% | 87.2% | 97.0% |
| Hang, which had a trial already | 83.7% | 84.2% | 94.4% | 95.4% |

A drain is to cost no batch, and a trial costs one. So among up to four groups, the replacement of a leaving host still gets the second pass if the step affords it. Among 48, that would cost 48 batches to save one.

## What a step cannot afford

`leader/hosts/budget.rs` replaces a limit for samples, three for checks and the threshold above. A check that does not fit is left to a later step, where it now costs no time either.

| Case, with passes of 35 s | Before | Now |
|---|---|---|
| A group returns that owes a check of its own batch | A second pass | Older groups, the *witnesses*, compute that batch in place of their own. Two make a majority at once. |
| A trial fails plainly, as with a NaN | A second pass | The step goes on without the group, which then owes a check. |
| Two ordinary results of a trial differ | A second pass | It goes on without both. |
| A sample of 17 s, on disks that sync for 16 s | Two syncs | The sample begins beside the first sync, if even a disk that hangs would leave it in time. |

Only a witness's ordinary result counts, since [it has not shown that it is sound](bugs/an-outlier-in-a-trial-takes-three-passes.md).

We did not replace the limits for each phase by one deadline for the step. An evaluation, a stream's seek and a last sum on a slow link may each rightly outlast it, and a group that is evicted for one of those meets it again. They share only the budget's rest after a redo.

## The detector

| Change | By itself |
|---|---|
| Once a batch has proved long, the margin is twice its excess for 1,000 steps | The example `heavy_tails` had 95.4 to 99.6% of DDP's batches, and one load got a sound host blamed as slow. All 16 rows now have 98.4 to 100.9%, with one to six evictions. A hang in such a run costs that margin, at most `late_max_s`. |
| A failed load is not blamed in the try in which an outage ends | 17 of 28 staged outages during a long batch counted against sound hosts. None of the 14 in the test does. |
| A signalled host's group leaves at the last commit that is safely before `notice_s` | With spares that need 90 s, the kill after 30 s cost a redone round, and now none. A step of over 24 s can still be too long to end in time. |
| A host whose update leaves the log twice is named, and resyncs once in each quarantine | It was evicted about every second step. Now it is fewer than 12 times in 300. The leader holds it by not answering its report, which needs no new message. |
| The quarantine after a crash or a silence is at most a step for every four groups | Not measured by itself. To drop it would let one flapping host stall 48 groups every few seconds. |

## What went wrong on the way

- With one older group left beside the witness, a bad batch of that group had nobody to check it, and the step took three passes. Two now keep their batches.
- A slow group was evicted in the commit that let another return for its trial, which left only the quorum's batches.
- A trial's load dropped the batch that its group had loaded too late, so that group was late for ever. `test_other_groups_do_not_wait_long_for_a_data_loader` found it.
- The first rule for `notice_s` kept 10 s for the disk in any case. With steps of 17 s, the group then left at the first commit, although its spare would have been ready at the second.

## What stays

None of these loses a commit or gives other weights.

| Case | Why no rule closes it |
|---|---|
| A sample, a loss spike or a real outlier, with passes of over 25 s | Nothing has failed. The last two show only when the pass is over, and can commit only after another. Samples could use witnesses, which we have not built. |
| A check that the quorum or a dispute needs, or a return on probation beside fewer than three older groups | The step could otherwise commit only a gradient that is in doubt. |
| [An outlier of the only older group in a trial](bugs/an-outlier-in-a-trial-takes-three-passes.md) | A check must follow the pass that shows its machine to be sound. |
| [A redone round on a very slow disk](bugs/a-sum-queues-behind-a-redone-rounds.md) | A sync cannot be taken back, and to commit without the next would break the promise on blackouts. |
| [A dead path where connects are slow](bugs/a-dead-path-stalls-the-run-for-over-30-s.md) | A connect that hangs looks like a slow one until its limit. Only a quicker probe would help, and we have no GPUs to time one. |
| [A dead NIC without a witness](bugs/a-healthy-host-is-blamed-for-a-dead-nic.md) | The reports are the same whichever end is dead. |
| [A restore beside a live copy](bugs/a-restore-beside-a-live-copy.md), [a bare majority](bugs/a-bare-majority-does-not-resume.md), [a lone group that is cut off](bugs/a-cut-off-group-outlasts-a-late-one.md) | Each page has two runs that look alike to all who can decide. |
| [A fatal batch that only one machine can try](limits-that-stay.md#a-lone-machine-that-keeps-crashing) | The machine may be the cause, and a skip would lose sound data. |

[A dead NIC in the set-up](bugs/a-dead-nic-in-the-set-up-costs-a-mate.md) has no such proof. It was not attempted.

## Seeds

At 503584e2, seeds 900000 to 903000 passed, and at f3427d4c seeds 1000000 to 1008000. Of 593 seeds with long steps from 1100000 on, 1111825 broke the 30 s.
Its main group hung in an update for 20 s, and the next one then repeated its work with passes of 19 s. That is the [limit that stays](sharing-an-evaluation.md#two-limits-that-stay).
