# The fourth promise check

Most of the fixes to stops, stored sums, restores and starts from the store came after [the third check](the-third-promise-check.md). Someone who wrote none of the product ran the [checker](../testing/promises/README.md)
again at commit 1a5f0eb8, with a debug build, on new seeds and against [the same list](../testing/promises/PROMISES.md). Up to 16 seeds shared eight cores with a compiler, on a machine whose load was between 90 and 185.
The checker gained six families, so for the first time every row of the list was exercised.

No seed with a correct script lost data or gave a wrong answer. Two open bugs still break B7 and B12. Three bugs are new: two are fixed, and [one](bugs/late-clipping-commits-a-step.md) let a step of a wrong script commit and was fixed later.

## The seeds

| Family | Seeds | Broke nothing |
|---|---|---|
| By the last digit | 4000 to 4039 | All but 4009 and 4015 |
| With forced rounds, as below | 4100, 4101, 4102, 4105, 4106, 4107, 4109, 4111, 4116, 4121 | All 10 |
| `machines` | 4000 to 4004 | All but 4003 |
| `launch` | 4001, 4003, 4005, 4007, 4009 | All 5 |
| `run` | 4000, 4002, 4004, 4006, 4008 | All 5 |
| `losses` | 4000 to 4009 | All but 4005 |
| `restores` | 4000 to 4015, 4017, 4019, 4020, 4022, 4024 | All 21 |
| `mistakes` | 4000, 4001, 4003, 4004, and 4010 and 4012 with chosen mistakes | Only 4012 |
| `trainers` | 4000 to 4004 | All but 4000 and 4003 |
| `slurm` | 4000, 4001 | Both |
| `pods` | 4000 to 4002 | All 3 |
| `tutorial` | 4000, 4001 | Both |

Eight more ran with the two fixes: `losses` 4005, 4010 with the settings of 4005, 4015 and 4020, `restores` 4025 and 4027, and `mistakes` 4000 and 4004 with fewer mistakes. All held but `losses` 4015.
That is 122 runs, with 24,000 steps, 105,000 commands and 1,500 faults. Two others were ended by hand, for mistakes in the new families: `slurm` 4000 and `mistakes` 4002.
Fourteen more ran with both fixes on top of 59d6cfbb, which has further fixes to stops, and all held: 4040, 4041, 4043, 4045, `machines` 4005, `run` 4010, `launch` 4011, `losses` 4012, and `restores` 4030, 4031, 4032, 4034, 4035 and 4037.

| Seed | Promise | What the record shows | Verdict |
|---|---|---|---|
| 4009 | B7 | With passes of 33 s, a spare replaced a host that was cut off. Both other groups recomputed its first batch, so step 6 took 66 s. | checks-a1, open |
| 4015, `machines` 4003 | B12 | Two of three coordinators were killed, and one came back. Nothing committed for 40 s. | promises-10, open |
| `losses` 4005 | B14, D14 | After an accepted loss, the restore waited 20 s for each of six checkpoints that were gone. Training resumed after 146 s. | [promise-e1](bugs/a-restore-waits-anew-for-each-removed-checkpoint.md), new and fixed. The two runs that met the case again took 19 and 20 s. |
| `losses` 4015 | B14, D14 | After an accepted loss no listed checkpoint was left. The restore waited the documented two minutes before step 0, once, and trained after 135 s. The checker allows 120 s. | No breach, since B14 allows minutes. The checker's limit stays as it was. |
| `mistakes` 4003, 4004, 4010 | B3, and all that follow from it | A loop began to clip its gradient, or to add noise, at a later step. It was refused only after that step had committed. | [promise-e2](bugs/late-clipping-commits-a-step.md), new, and fixed since |
| `mistakes` 4004, 4010 | D63 | A device's error in `on_step` halted the run. | [promise-e3](bugs/a-full-disk-in-an-update-halts-the-run.md), new and fixed. 4004 then held. |
| `mistakes` 4000, 4002 | D61 | A late `eval()` of a model that ignores its mode, and a late scaling of the loss, were not refused. Both train as in plain PyTorch. | The checker's mistake. The first now changes the loss, and is refused. The second is no longer drawn. |
| `mistakes` 4001, 4003 | D61 | A mistake after `run.step` was refused after step 1, which was right. | The checker's mistake |
| `mistakes` 4000, 4001, 4003, 4004 | D55 | Every job was given `--resume`, which reopens a finished run. | The checker's mistake |
| `trainers` 4000, 4003 | B3, D67 | The script labelled replayed steps by `run.current_log_step`, which is the step of the latest batch. The final weights were right. | The checker's mistake |

No breach had to be put down to the load. In the four seeds of `losses` with PyTorch, no gradient of a new process committed, and the run halted after 15 to 112 s.

## Forced rounds

| Seeds | Rounds |
|---|---|
| 4100, 4101, 4106 with FSDP2, 4107 on narrow links, 4109 with steps of 8 s | Blackouts and stops amid faults. Some also had an absent store, a lost disk or new settings. |
| 4102 | Without a store: two lost disks, a host that leaves, a blackout and a hold amid faults. |
| 4105 | Five stops amid faults. |
| 4111 | A host loses the network of its gradients, four times. |
| 4116, with FSDP2 | A hang in an evaluation, three times, and a blackout. |
| 4121 | A gross error in a gradient, twice, and two blackouts. |

## What the checker has gained

None of it is in CI's short run.

| Family | Rows | Runs | Verdict |
|---|---|---|---|
| `mistakes` | D61 | 8 | Each of 15 mistakes was refused. Late clipping and late noise were refused a step too late. |
| `mistakes` | D63 | 7 | An exception halted the run with status 3 in each of four places. Broken by promise-e3. |
| `trainers` | D67 | 5 | Held for Hugging Face and Lightning. The weights are compared with plain PyTorch that follows the log, and not with the plain trainer. |
| `slurm`, `pods` | D73 | 5 | Held, with stand-ins for Slurm's commands and with pods as processes. |
| `tutorial` | D74 | 2 | Held. The installation is left out. |
| `restores` | B14, D28, D36 | 23 | Held. |

## A second reading of the third check's additions

- **`drain --force`** is sound. It shows something only if the forced host holds a shard of the pinned step, which the checker leaves to chance.
- **A stop while a job starts** was too lenient in two ways. It took status 1 for right whenever the last step was not in the store, also after a first job that had handed over. And a job whose stop was never confirmed passed unchecked.
  Now only a job that follows a kill may fail to save, which is the open bug tests-d2, and the stop must have been confirmed. A job that was interrupted in order must have its last step in the store.
- **The halt of a dispute** checks that the run halts or trains on, where the README said that it must halt. The check is right, since two older groups may train on, and the README now says so.
  It waits 795 s, so it would not have caught promises-d1. The times above were read from the records.

The seeds of `run` and `launch` were judged again by the stricter rules, and held.

## A second reading of this check's additions

Someone who wrote none of them read the code, and asked of each whether it would notice a breach. The stricter check of an early stop is sound, and accepts nothing that the old one refused. Each of the six families would notice the breach that it is meant for, within these limits.

| Family | What could pass unnoticed |
|---|---|
| `mistakes` | Status 3 counts as a refusal whatever its cause, so a mistake that only raised would pass. The step in which a mistake begins may commit, and only the replay shows whether it did harm, as it did for late clipping. After a disk's or a device's error, status 1 passes as well as 0. |
| `restores` | Nothing checks that the stop or the fault fell inside the restore. With PyTorch, only the first weights of the run from the store are compared, and not its steps amid faults. |
| `trainers` | If the hook that records each step never ran, only the final weights and the saved model would be compared. |
| `slurm`, `pods` | The check that a lost run does not begin anew also holds if nothing starts within 40 s. If the stop of `pods` fails, the check of the restarted pods is left out. |
| `tutorial` | The audit of a doctored record must exit 1, but its reason is not read. |

## What this does not show

S3, GPUs, torchtitan, a slow store, a loss of power, and a real Slurm or Kubernetes are still outside the checker. The wrong scripts all use `run.train` and an unsharded model.
Fixes that were merged after 59d6cfbb have not been checked, apart from the two above.
