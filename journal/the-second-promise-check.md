# The second promise check

Since [the last check](the-promise-check-after-the-first-fixes.md), fixes had changed stored sums, drains, departures, the checks of new hosts, `accept-loss` and the end of a job.
Someone who wrote none of that code ran the [checker](../testing/promises/README.md) again, on new seeds and against [the same list](../testing/promises/PROMISES.md).
The seeds shared four cores, up to nine at once, on a machine whose load reached 110.

Two new bugs showed. One gave wrong weights and is fixed, and the other is open. B7 and B12 were still broken by bugs that others had found too.

## Had the checker been eased?

We compared it with the copy that was frozen with the list. Two changes are not additions, and the last check describes and reviews both: the wait for a worker before `run.stop()`,
and B4's exception for a save that returns the target of a rewind. In the list, only two paths have changed.

## The unchanged checker, at 43250be9

| Family | Seeds | Broke nothing |
|---|---|---|
| By the last digit | 2000 to 2036 | 29 of 37 |
| `machines` | 2000 to 2007 | All 8 |
| `run` | 2000 to 2004 | All 5 |
| `launch` | 2000 to 2008 | All 9 |

Every run finished, and had a final log.

| Seeds | Promise | What the record shows | Verdict |
|---|---|---|---|
| 2002 | B12 | A majority of the coordinators was killed, and a bare majority came back. Nothing committed for 40 s. | promises-10, open |
| 2001, 2021, 2027 | B7 | A host lost the network of its gradients, and kept the other. No step committed for 51 s. | gradients-8, open at that commit |
| 2034 | B7 | A host hung in `run.evaluating()`, and the run waited all 45 s for it. | known-16, open at that commit |
| 2009 | B7 | With passes of 33 s, a spare replaced a paused host. The check of its first gradient made that step take 66 s. | checks-a1, open. It is the cost of the fix to known-27. |
| 2020 | D29 | Hosts got SIGTERM half a second apart, and the last was left alone. The store lacked the last five steps, which were replayed. | [promises-c3](bugs/the-last-host-to-leave-cannot-save.md), new and since fixed |
| 2028 | D42, B18 | `hold --wait` said that the run was held after step 586, and it stayed there through a blackout. The checker expected 585 at most, from a poll that was two steps old. | The checker's mistake |

The checker now takes that step from the command's reply, and allows no step after it. No second reader has checked that change yet.

The 37 seeds did not exercise B5, D33 to D35, D37, D61 to D63, D66 to D68 or D73 to D75. The families `run` and `launch` cover D68.

## A new family

No seed accepted a loss, drained several hosts at once, took stored sums from a run that needs them, gave new processes other gradients, or ended a save from a signal handler.
The family `losses` does, and is the first to exercise D37 and D62. In `run` and `launch`, a job after one that has succeeded must now not run the code after the loop.

| Commit | Seeds | Verdict |
|---|---|---|
| 43250be9 | 2000 to 2002 | All held. |
| 43250be9 | 2003 | D62 was broken: two groups with a new process each outvoted an older one. That is [promises-c1](bugs/new-processes-outvote-one-that-has-left.md), which is fixed. |
| 2ee9e619, with that fix | 2003 to 2014 | All held. |

The second run of seed 2003 gave the spare another slot, so only the simulator's test shows the fix. In that run, and in 2008 and 2013, all with FSDP2, the disputed step was still being retried
after a minute, when the seed ended. Nothing had committed, but we did not see the halt.

In seed 2000 the accepted loss had removed six checkpoints of the old log. The restore waited ten seconds for each before it replayed from a pinned one. That breaks no promise.

## Other runs at 2ee9e619

| What | Verdict |
|---|---|
| Seed 2041, made to end in a halt | It held, and exercised D35 and D75. |
| Seeds 2028, 2038, 2042 and 2043, with three holds amid faults each | All held. |
| `make test-promises-short` | It passed, with promises-10 as expected. |

## What this does not show

No later commit has been checked, so neither have the fixes to hangs and to dead networks. We did not run the new family on a commit from before the fixes that it aims at.
It draws no `drain --force`, and no stop while a job starts. The trainers, the refusals of scripts, S3, GPUs and a loss of power are still outside the checker.

A second reader checked the change to `held_amid_faults`. The step in the reply of `hold --wait` allows no later commit, where the old bound could allow one.
The old bound also limited how late the hold could begin, but by a poll of unknown age, and D42 promises nothing of the kind. The judge's own check of holds is unchanged.
