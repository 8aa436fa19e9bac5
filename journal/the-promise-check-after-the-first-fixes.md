# The promise check after the first fixes

At 51cc3b88 the [checker](../testing/promises/README.md) and the cases by hand found 17 of [the promises](../testing/promises/PROMISES.md)
broken. About a hundred bugs have been fixed since. Someone who wrote none of that code then ran the check again, on new seeds and against the same list.
The machine had 32 cores, and a load of 70 to 85.

Two promises were still broken, B7 and B12, each only by bugs that were known to be open. No new bug showed.

## The unchanged checker, at 90d987ec

Seeds 1000 to 1039 are four of each family, and 17 of them ran PyTorch. Of these 40, 33 broke nothing.

| Seeds | Promise | What the record shows | Verdict |
|---|---|---|---|
| 1007, 1011, 1015, 1032 | B12 | A majority of the coordinators was killed, and a bare majority came back. Nothing committed for 40 s. | promises-10, open |
| 1014, 1021 | B7 | A host hung in `run.evaluating()`, and the run waited all 46 s for it. | known-16, open |
| 1037 | B7 | A host lost the network of its gradients, and kept the other. No step committed for 51 s. | gradients-8, open |
| 1014 | D54 | The run did not stop. But the order to call `run.stop()` had gone to a spare, and lay unread at the end. | The checker's mistake |

Seeds 1041, 1051 and 1061 were made to end in a halt, and 1044, 1054 and 1074 ended by `run.stop()`, whose caller was left alone, frozen or killed. All six held.
The checker now waits for a worker before it gives that order. Those promises that it had found broken before stand as follows, in all 46 runs:

| Promise | Runs that exercised it | Broken in |
|---|---|---|
| B7 | 46 | 3 |
| B12 | 46 | 4 |
| B3 | 46 | 0 |
| B18 | 46 | 0 |
| D22 | 41 | 0 |
| D28 | 29 | 0 |
| D40 | 40 | 0 |
| D42 | 45 | 0 |
| D43 | 45 | 0 |
| D50 | 23 | 0 |
| D54 | 6 | 0, apart from that mistake |
| D55 | 6 | 0 |
| D75 | 5 | 0 |

The first 40 seeds did not exercise D37, D61 to D64, D67, D68, D73 or D74. Every promise that is not named on this page held.
B13, B16, D24 and D63 had been broken only by hand, so the checker's word adds little there. Their cases are now [tests](one-harness-for-the-python-tests.md#promises).

## Three new families

The checker did not draw the faults behind some of the worst bugs. It now has three more families. We ran one seed of each on 51cc3b88 too, to see it fail.

| Family | Seeds at 90d987ec | Verdict | At 51cc3b88 |
|---|---|---|---|
| `run` | 1 to 10 | All held, but for the status 130 below. | Status 0 with half a model. The copy deleted the original's checkpoints, and the original's next job had not ended after five minutes. |
| `launch` | 1 to 10 | All held. | After an exception in the save, one launcher exited 1 and the other 0, with half a model. |
| `machines` | 1 to 9 | Seeds 5 and 9 broke B12 by promises-10. The others held. | Both copies of a shard were on one machine. |

`run` seed 1 failed at first, because `spareline run` exits with 130 after SIGTERM. The code means that, and no document said it.
[CONFIGURATION.md](../docs/CONFIGURATION.md) now does, and the checker demands it.

## Again, at fbbef0d8

Attacks on the fixes had led to more fixes by then. The load went up to 250.

| Checker | Seeds | Verdict |
|---|---|---|
| Unchanged | 1100 to 1139 | Seed 1114 broke B7 by known-16. The other 39 held. |
| Unchanged, made to end in a halt | 1141, 1151, 1161 | All held, and each exercised D75. |
| `run` | 11 to 19 | All held. |
| `launch` | 11 to 19 | All held. |
| `machines` | 11 to 18 | Seed 16 broke B12 by promises-10. The others held. |

These runs did not exercise D2 or D34. No later commit has been checked.

## The short run in CI

`make test-promises-short` runs four seeds with simulated hosts and fixed rounds, in about a minute. Only promises-10 may show in it.
At 51cc3b88 its first form failed on B4, B18, D22, D28, D31, D42 and D43.

At 90d987ec that form failed in one run of eight, on B4. A `checkpoint save` had met a rewind to step 49, and returned that step, as D19 allows.
Step 49 had been complete for seven seconds, and retention had since left it to the store. The checker still looked for two copies on the disks.
It now accepts the store for such a save, and for no other. The background operators of the short run were also limited to reads.
In that form it passed 24 runs of 24 at 90d987ec and 12 of 12 at fbbef0d8, up to four at once on four loaded cores.

**Review.** A second reader found the wait before `run.stop()` as strict as before, and the check of B4 indeed wrong: a held run that is rewound to a checkpoint
that only the store has shows the same finding with no fault at all. The exception was too wide, because it also passed a target that had lost a copy
while the disks had to keep it, so it now needs two newer checkpoints. Limiting the operators weakened the workload and is undone: with their writes back,
the short run passed 12 runs of 12, three at once on four loaded cores.

## What this does not show

A seed lasts a few minutes, and several promises were exercised in only one or two runs. The trainers, the refusals of scripts, S3, GPUs and a loss of power
are still outside the checker.
