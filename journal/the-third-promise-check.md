# The third promise check

[The second check](the-second-promise-check.md) ran before the fixes to hangs, dead networks, restores and noise. Someone who wrote none of that code ran the [checker](../testing/promises/README.md) again
at commit 1cffb9a1, on new seeds and against [the same list](../testing/promises/PROMISES.md). Up to 17 seeds shared nine cores with a compiler, on a machine whose load was between 100 and 250.

No seed lost data or gave a wrong answer. Two open bugs still break B7 and B12. One new bug delayed a halt by ten minutes, and is fixed.

## The seeds

| Family | Seeds | Broke nothing |
|---|---|---|
| By the last digit | 3000 to 3028, 3030, 3031, 3033, 3034, 3038, 3041, 3044 | All but 3019, 3028 and 3038 |
| With a forced fault, as below | 3100, 3101, 3106, 3111, 3116, 3121, 3126, 3129, 3131, 3139 | All 10 |
| `machines` | 3000 to 3004 | All 5 |
| `launch` | 3000 to 3004, 3010 | All 6 |
| `run` | 3005 to 3009, 3011 | All but 3011 |
| `losses` | 3000 to 3004, 3007, 3008, 3013, 3015, 3017 | All, but see promises-d1 |

Eight more ran with the coordinators of 3e27b772, which adds only the fix to promises-d1. All held: 3045, 3054, 3074, 3141 with two evaluations and an absent store, `losses` 3003, 3013 and 3018, and `run` 3011.
That is 81 runs, with 18,700 steps, 54,000 commands and 1,000 faults. Every run finished, and had a final log. To reach its end sooner, `losses` 3008 and 3013 had no rounds, nor had the second run of 3003.

| Seed | Promise | What the record shows | Verdict |
|---|---|---|---|
| 3019 | B7 | With passes of 33 s, a spare replaced a paused host. The check of its first gradient made step 7 take 66 s. | checks-a1, open |
| 3028, 3038 | B12 | Two of three coordinators were killed, or three of five, and one came back. It could not show that its disk was not old, and nothing committed for 40 s. | promises-10, open |
| `run` 3011 | D68 | A job was killed before its first checkpoint. The next two were stopped while they started, and exited 1 because step 11 was not saved. The job after them replayed the 11 steps. | A mistake in the new round, see below |
| `losses` 3003, 3013 | None on the list | The disputed step was retried for over ten minutes before the run halted. The documents say one. | [promises-d1](bugs/a-dispute-waits-for-a-spare-that-has-nothing-to-try.md), new and fixed |

No breach had to be put down to the load.

## Forced faults

The time is the longest between two commits. B7 allows 30 s beyond a usual step.

| Seeds | `--plan` | Time |
|---|---|---|
| 3101, and 3106 with FSDP2 | A host loses the network of its gradients, five times. The last check saw 51 s. | 12 s |
| 3129 | The same, with steps of 18 s. | 36 s |
| 3111, and 3116 with FSDP2 | A hang in an evaluation, four times. The last check saw 45 s. | 20 to 21 s |
| 3139 | A hang in a pass, with steps of 8 s. | 12 s |
| 3126, with FSDP2 | A hang in a pass, and then a blackout. | 1 s |
| 3131 | A hang in `on_step`, a blackout, and then another update, at which the run halted. | 1 s |
| 3121 | A gross error in a gradient, twice, and two blackouts. | 1 s |
| 3100 | An absent store, blackouts, a hold and a stop amid faults. | |

## The promises that were broken before

| Promise | Runs that exercised it | Verdict |
|---|---|---|
| B7 | 67 | Broken once, by checks-a1 |
| B13 | 67 | Held |
| B15 | 5 | Held |
| B18 | 81 | Held |
| D22 | 58 | Held |
| D28 | 50 | Held |
| D40 | 52 | Held |
| D42, D43 | 66 | Held |
| D54 | 6 | Held |
| D55 | 21 | Held |
| D75 | 6 | Held |

## What the checker has gained

- **`drain --force`.** Simulated seeds of `losses` end with a fourth round of drains, of which one is forced. Each disk is removed as soon as its drain returns, and a pinned checkpoint must still be read. It held in 3007, 3015 and 3017.
- **A stop while a job starts.** In `run` and `launch`, two more jobs are stopped 0.3 to 6 s after they were started. Neither may train on. That held in every seed that had them, which are all but `launch` 3000 and 3001 and `run` 3005 and 3006.
- **The halt of a dispute.** A seed of `losses` with PyTorch now waits up to 13 minutes, and the run must then have halted or be training.

The second of these first expected status 0 of every such job. But a stop waits for no restore, so after a kill it cannot save, and D68 allows 0 only for a job that has handed over.
The status must now be 0 if the last step is in the store, and 1 if it is not. `launch` 3003 met that case too. No second reader has checked these additions. They ease no older check, but they lengthen the seeds of three families, none of which CI runs.

## The halts with FSDP2

No gradient of a new process committed, and every run halted. The times begin with the restart of the hosts.

| Seed of `losses` | At 1cffb9a1 | With the fix to promises-d1 |
|---|---|---|
| 3003 | 744 s | 99 s |
| 3008 | 98 s | |
| 3013 | 675 s | 27 s, with the halt that promises-c1 added, which names the script |
| 3018 | | 84 s |

A seed does not fix the timing, so the dispute of 3013 took another course the second time. That of 3003 took the same course, and shows the fix. The other five halts were the general one, which blames no script.
In the first runs, the host that had lost its slot was tried in the other group and exited at once to restart, so that side never got its third opinion. The run then halts, which is safe.

## What this does not show

No seed exercised D61, D63, D67, D73 or D74. The trainers, the refusals of scripts, S3, GPUs and a loss of power are still outside the checker, and so is a slow store.
Of the open bugs, it draws only the two above. Fixes that were merged after 1cffb9a1 have not been checked.

A second reader checked the additions to the checker. They remove no check. A job that is stopped early must exit 0 exactly if its last step is in the store, which is what D68 says.
