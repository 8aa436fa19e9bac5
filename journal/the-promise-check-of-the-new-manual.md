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
