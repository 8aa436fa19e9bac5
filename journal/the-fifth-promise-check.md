# The fifth promise check

About sixty fixes came after [the fourth check](the-fourth-promise-check.md). Someone who wrote none of them ran the [checker](../testing/promises/README.md) again at commit 17f4196f,
with a debug build, on new seeds and against [the same list](../testing/promises/PROMISES.md). Seven seeds at a time shared ten cores with a compiler, on a machine whose load was about 110.

No seed gave a wrong answer or lost a committed step. One open bug still breaks B12. One bug is new, and is fixed: a checkpoint that a rewind had abandoned lacked its pin.

## The seeds

| Family | Seeds | Broke nothing |
|---|---|---|
| By the last digit | 5000 to 5019 | All but 5015 |
| `losses` | 5000 to 5005 | All but 5000 |
| `restores` | 5000 to 5005 | All 6 |
| `mistakes` | 5000 to 5004 | All but 5002 |
| `trainers` | 5000 to 5003 | All 4 |
| `machines` | 5000 to 5002 | All 3 |
| `run` | 5000, 5002, 5004 | All 3 |
| `launch` | 5001, 5003, 5005 | All 3 |
| `slurm`, `pods`, `tutorial` | 5000 and 5001 of each | All 6 |

That is 56 runs, with 12,000 steps, 48,000 commands and 640 faults. For five seconds the folder held the Python of fb2b4774 by mistake, which a process that started just then may have loaded.

| Seed | Promise | What the record shows | Verdict |
|---|---|---|---|
| 5015 | B12 | Two of three coordinators were killed, and one came back. Nothing committed for 40 s. | promises-10, open |
| `losses` 5000 | D23 | A rewind overtook the save of step 1380, a multiple of 60. It was listed without a pin, and expired. | [promise-f1](bugs/a-rewind-takes-a-checkpoints-pin.md), new and fixed |
| `losses` 5000 | D44 | Twice, five of nine hosts were drained at once, and the last drain had not returned after 90 s. The quorum needed its group, there was no spare, and the status said so. | The checker's mistake |
| `mistakes` 5002 | D61 | Three jobs in a row had a mistake after `run.step`. Each committed one step, which was right, and was then refused. | The checker's mistake |

## Three changes to the checker

- **The wait before step 0.** The fourth check left `losses` 4015 broken: it trained after 135 s, and the checker allowed 120 s. B14 says "within minutes", and the documents name a wait of two minutes if no checkpoint is left. So the checker was wrong.
  Its limit is still 120 s. It now leaves out up to 120 s in which the status announces that wait, and only after an accepted loss that left no checkpoint of the old log in the store. It would still catch promise-e1, whose waits were for another fallback.
  Seed 4015 held when it was run again, but did not meet the case. With `--plan '{"lost_saves": 8, "rounds": ["departures"]}'` it did, and held: the run waited its two minutes once, and trained 4 s later. The checker's clock began 10 s into that wait, so the old rule would have passed this run too.
- **A drain that must wait.** D44 says when a drain may return, and the runbook says that a host whose group the quorum needs stays until a spare can take its slot. The checker assumed that any four hosts make two groups, but one of them held a slot of a third.
  A drain may now be unfinished only if its host still trains, no host that stays is a spare, those hosts fill fewer than `min_groups` groups, and the status names the host. The kept record then broke only D23.
- **A mistake after `run.step`** follows a commit. The checker allowed for that only in a run's first job, and now does so in each, for those mistakes alone. `mistakes` 5002 then held.

## With the fix

These ran with the fix on top of fb2b4774.

| Seeds | Verdict |
|---|---|
| 5100, 5101 and 5103 to 5109; `mistakes` 5103 and 5104; `losses` 5100, 5101 and 5104; `restores` and `trainers` 5100 and 5101; `launch` 5101; `run`, `machines`, `pods` and `tutorial` 5100 | All 23 held. |
| `slurm` 5100 | The checker crashed, when it looked for the pid of a spare that had recorded nothing. It now passes over such a script, and the seed then held. |
| 5020 and 5021, with forced rolling restarts and evaluations | Both held. They exercised D7, D18 and D64, the only rows that the 56 runs had missed. |
| `losses` 5000 | Held. |
| `losses` 4015, forced as above and with steps of 0.5 s | Held, and met the wait before step 0. It trained after 124 s. |

## A second reading of the changes to the checker

Someone who wrote none of the four changes read them against the list, and ran nothing. Each is as strict as its promise.

- **`moves_on` (B14).** It allows up to 120 s more than before, which is still "within minutes". Only the round of an accepted loss gets that, and only while the status names step 0 as the fallback, so a wait without limit or for another fallback still counts. Every other round has its old limit, and B12 is not touched. The new key of the plan leaves each seed's draws as they were.
- **`must_stay` (D44).** D44 says what must hold when a drain returns, and the check that the pinned step can then be read is unchanged. A drain that fails, that of a spare, and one that waits beside an idle spare or a quorum of other groups still break it. The checker counts those groups itself. It would not notice if two drained groups stayed where one would do, which D44 does not promise.
- **A mistake after `run.step` (D61).** Such a line runs only after a commit, so that one step is plain PyTorch's too. The allowance is one step in each job, for that place alone, and adds nothing for a mistake that begins at a later step. The refusal's status is still demanded, and the step's weights are still checked.
- **`kill_scripts`.** It leaves out only an empty record, on which it used to crash. Every script that has computed a pass has a record, so killing all of them still takes every copy of the state. No verdict changed.

## Runs that 51cc3b88 had stopped

A build of 51cc3b88 trained `examples/gpt.py` under `spareline run`, with two groups, a spare and a folder store. Four runs pinned step 20 and were ended part-way. A build of 6ba931dd then took each folder to step 200.
Each case ran once, on CPUs. The exports, with the optimizer's state, were compared with that of an unbroken run of 51cc3b88.

| How the old run ended | What the same command did with the new build | The 68 tensors of step 200 |
|---|---|---|
| SIGTERM, after step 32 | It resumed. | The same bits |
| `spareline stop --wait`, after step 32 | It resumed. | The same bits |
| A hold after step 28, then SIGTERM, which does not stop a held run | It was refused, with the hint to stop the run under the old release. That stop came before the hosts were up, and exited 1 because step 28 was not saved. The new build then replayed from step 20, and went on. | The same bits |
| A halt in step 45, in a copy of the script that raised there | It stayed halted. With the cause removed and `--resume`, it replayed from step 40, and went on. | Other bits, as expected: the old build had skipped two batches before it halted. Nothing was compared with a run that skips them. |

In all four stores step 20 outlasted retention, `checkpoint verify` passed, and the new build's export of step 20 had the tensors of the old build's.
`--from-store` with step 20 of an old store trained 30 steps, and warned that it reads the data from the beginning. Nothing needed a fix.

## After the later fixes

At 4e9e0b02, 24 more runs from seed 5200, over all families, held every promise that they exercised. `make test-ending`'s two commands passed there too, with 87 and 11 tests.
Both ran beside a full run of CI. The product has changed since in two places: the check of PyTorch's compile cache, and two refusals of edited scripts.

## What this does not show

The limits of [the fourth check](the-fourth-promise-check.md#what-this-does-not-show) stand. No seed was seen to meet promise-f1's race again, so only its unit test shows that fix.
