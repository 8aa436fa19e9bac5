# The promise check of the new manual

The manual was rewritten, and `run.evaluate`, `global_batch`, cordons, trials at every return and votes by section were new. Someone who wrote none of that
added D90 to D103 to [the list](../testing/promises/PROMISES.md), and ran the [checker](../testing/promises/README.md) on new seeds with a debug build.
Three seeds at a time shared four cores with compilers, on a machine of 32 cores whose load was 120 to 220. Each seed ran once. `slurm` was not run.

## The seeds

| Family | Seed | Commit | Verdict |
|---|---|---|---|
| by the last digit: operators | 881000 | ab996b4c | 153 steps, 439 commands, 17 faults: held |
| `constant` | 881011 | ab996b4c | 140 steps, 439 commands, 26 faults: held |
| `evaluate` | 881210 | ab996b4c | 48 steps, 660 commands, 12 faults: held |
| `cordons` | 881220 | ab996b4c | 442 steps, 672 commands, 17 faults: held |
| `rollbacks` | 881020 | ab996b4c | 190 steps, 2355 commands, 32 faults: held |
| by the last digit: pytorch | 881031 | ab996b4c | 353 steps, 691 commands, 13 faults: held |
| `backend` | 881230 | ab996b4c | 84 steps, 1349 commands, 11 faults: held |
| `relays` | 881240 | 47a3ff24 with the fix below | 185 steps, 899 commands, 41 faults: held |
| by the last digit: races | 881043 | 47a3ff24 with the fix below | 187 steps, 965 commands, 18 faults: held |
| `constant` | 881052 | 47a3ff24 with the fix below | 326 steps, 708 commands, 29 faults: held |
| `evaluate` | 881211 | 47a3ff24 with the fix below | 137 steps, 623 commands, 25 faults: held |
| by the last digit: long-steps | 881189 | 47a3ff24 with the fix below | 9 steps, 785 commands, 1 faults: held |
| `losses` | 881061 | 47a3ff24 with the fix below | 202 steps, 434 commands, 3 faults: held |
| `restores` | 881070 | 47a3ff24 with the fix below | 268 steps, 610 commands, 40 faults: held |
| `run` | 881080 | 47a3ff24 with the fix below | 120 steps, 224 commands, 2 faults: held |
| `machines` | 881090 | 47a3ff24 with the fix below | 378 steps, 768 commands, 27 faults: held |
| by the last digit: pytorch-ends | 881104 | 47a3ff24 with the fix below | 150 steps, 865 commands, 3 faults: held |
| by the last digit: sharded | 881116 | 47a3ff24 with the fix below | 167 steps, 878 commands, 12 faults: held |
| `trainers` | 881130 | 47a3ff24 with the fix below | 200 steps, 306 commands, 2 faults: held |
| `launch` | 881120 | 47a3ff24 with the fix below | 120 steps, 478 commands, 4 faults: held |
| `pods` | 881150 | 47a3ff24 with the fix below | 102 steps, 181 commands, 4 faults: held |
| `tutorial` | 881160 | 47a3ff24 with the fix below | 0 steps, 0 commands, 1 faults: held (no final log) |
| by the last digit: pytorch-ends, with `{"evaluate":{"every":1,"parts":7}}` | 881124 | f3427d4c | 71 steps, 679 commands, 8 faults: held |
| `mistakes` | 881140 | 47a3ff24 with the fix below | 120 steps, 1240 commands, 2 faults: held |
| `launch`, with `{"evaluate":{"every":2,"parts":null}}` | 881121 | f3427d4c | 120 steps, 307 commands, 3 faults: held |
| `trainers` | 881191 | f3427d4c | 200 steps, 318 commands, 2 faults: held |
| `rollbacks`, with `{"evaluate":{"every":1,"parts":null}}` | 881022 | f3427d4c | 189 steps, 2718 commands, 33 faults: held |
| by the last digit: narrow | 881177 | f3427d4c | 30 steps, 938 commands, 19 faults: held |
| `losses` | 881200 | f3427d4c | 203 steps, 475 commands, 25 faults: held |
| `cordons` | 881223 | f3427d4c | 151 steps, 603 commands, 17 faults: held |
| `cordons` | 881222 | ab5625b4 | 900 steps, 633 commands, 30 faults: held |
| `backend` | 881231 | ab5625b4 | 67 steps, 1030 commands, 13 faults: held |
| `evaluate` | 881212 | ab5625b4 | 86 steps, 522 commands, 17 faults: held |
| `restores` | 881071 | ab5625b4 | 74 steps, 1074 commands, 10 faults: held |
| `constant` | 881013 | ab5625b4 | 187 steps, 1171 commands, 9 faults: held |
| `relays` | 881241 | ab5625b4 | 200 steps, 701 commands, 35 faults: held |
| `cordons` | 881221 | ab5625b4 | 320 steps, 553 commands, 13 faults: held |
| `evaluate` | 881213 | fa7fec6f | 63 steps, 490 commands, 23 faults: held |
| `rollbacks` | 881021 | ab5625b4 | 415 steps, 1745 commands, 37 faults: held |
| by the last digit: long-steps | 881199 | fa7fec6f | 10 steps, 968 commands, 4 faults: held |
| by the last digit: pytorch, with `{"rounds":["evaluation"],"seconds":0,"fault":"kill","ending":"stop","store":true,"second_run_faults":0}` | 881251 | fa7fec6f | 26 steps, 354 commands, 3 faults: held |
| by the last digit: operators, with `{"rounds":["host_leaves","host_leaves","host_leaves"]}` | 881005 | fa7fec6f | 148 steps, 732 commands, 26 faults: held |
| `evaluate` | 881214 | fa7fec6f | 135 steps, 1090 commands, 22 faults: held |

All 43 runs held, with 7,700 steps, 34,000 commands and 690 faults. None exercised D6, D82, D87 or D88: the last two are checked only if a blackout with intact disks ends in a rollback.
None met the open bug that breaks B12 with three coordinators.

## Additions to the checker

The families `evaluate`, `backend`, `cordons` and `relays` are new. No limit changed, and every earlier seed keeps its draws.
`--self-test` caught all five new ways to doctor a record, on `evaluate` 881210 and `cordons` 881220.

- **`evaluate`.** A loss would need a tolerance, and would not say which share is wrong. So each share returns a hash of its weights at its own index.
- **`backend`.** A tolerance would drift over hundreds of steps. With two groups the sum has no order, so the replay stays exact. Three or more groups are not covered.
- **`relays`** has one section in each group. Several take hundreds of hosts.

D95, D97 and D99 to D103 have no check.

## A rollback that waited for nobody

In seed 389 of the simulator, before its seeds were dealt anew, a run rolled back from step 30 to step 12, 3.8 s after a change of leader. Absent hosts had a newer checkpoint.

The first guess was that a new leader overlooks holders that are cut off. It does not, if the log lists them. But the log lists only two holders of a shard, and a holder that
has been replaced keeps its copy. Only a leader that has seen that host's disk knows of it. The blackout had emptied two disks, and if those were the two that were listed, the checkpoint seemed lost.
The seed's record does not show the holders, so that is inferred. `a_new_leader_waits_for_a_copy_that_the_log_no_longer_lists` stages it, and gave the same breach.

| Option | Verdict |
|---|---|
| List every copy in the log | A restore leaves copies on any host, and a copy always exists before its entry. |
| Wait `boot_wait_s` for every absent host | A large run always has a dead machine, so each lost checkpoint would cost 15 minutes. |
| Wait `sum_holder_s` for every host that has not listed its disk | Chosen. A spare that may have a sum gets the same. |

So a checkpoint that is really lost now costs up to two minutes more if any host is absent. An unlisted copy that returns later than that costs redone steps, but no sample.

## The manual

It was compared with that of fcbdf770. The shorter text had lost exceptions, and so promised too much: that a step which is late always goes on, that no return makes other groups wait,
that all damage on the network is caught, that new processes are always compared with the log, and that every sum is on three disks. Those sentences have their limits again.

## After the last fixes

At 66815f32, seeds 36700001 and 36700002 of `run` and 36700011 of `launch` held.
Of the simulator's seeds 1200000 to 1215000, 1200475 failed there. In a run of one group, a drained host's replacement has step 8 when step 9 commits
and it gets the slot. The drained host is dismissed 7 ms later, although nobody else in its lane has that sum, so the replacement loses the state and is blamed.
The race came with votes by section, and [is fixed](bugs/a-drained-host-takes-the-last-sum-along.md).
