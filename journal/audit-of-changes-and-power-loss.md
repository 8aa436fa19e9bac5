# An audit of stored sums, rewinds, resizes and power loss

2027-01-01

**Problem.** The rejoin gate, `init`, the failure detector and the host were rebuilt in one day, and stored
sums, skipped batches, rewinds and resizes were added. Each had its own tests. Few of those combined them in
real processes, and no stored sum had met a real loss of power. The auditor had written none of the code.

**Result.** No run lost or repeated a commit, ended with wrong weights, or lost anything that a command had
confirmed. One run stayed paused when it should have resumed. That bug is fixed.

## What the outside audit lacked

[The outside audit](../testing/outside/README.md) already checked `batches` and `skipped` against its own replay.
It could not replay a rewind, ignored what a command had replied, and could not read a scenario's file. It now
does all three, and has these new checks:

| Promise | Check |
|---|---|
| A confirmed save is complete, in the tier that was asked for. | `saves_are_complete` |
| A pinned checkpoint stays listed, and stays in the store. | `pins_are_kept` |
| A confirmed rewind is in the log once, and a refused one is not. | `rewinds_happen_once` |
| A confirmed resize takes effect, and no other does. | `resizes_take_effect` |
| No restore uses an abandoned checkpoint. | `restores_use_the_newest` |
| After a short blackout that keeps the disks, a replay applies the stored sums. | `stored_sums_are_used` |
| One group's fault stalls the run for at most 30 s. | `training_goes_on` |
| Coordinators that all come back empty stay paused. | `a_lost_log_stays_paused` |

To test the checker, we changed one passing record in ten ways, such as a lost rewind, a rewind made twice, a
false save and a skip that was not logged. Each change was noticed by the check that is meant for it. The last
three checks in the table were not tested in this way.

## Findings

**1. A coordinator that was replaced after a resize could not restart.** In seed 820127, a coordinator came back
with an empty disk after a resize from three groups to four. It labelled its disk from the state that it had
caught up to. At its next start it compared that label with the configuration, which rightly still said three,
and refused its own folder as another run's. The other two had restarted too and waited for it, so the run stayed
paused. The label's check now uses the number of groups that the run began with. The test
`a_coordinator_that_was_replaced_after_a_resize_can_restart` fails without the fix. The simulator could not have
found this, because it does not run the code that opens the disk.

**2. The record of a rewind was not fully documented.** A rewind's step has `plan` and `restore` events, and no
`committed`. A host that has loaded or replayed the target reports the rewind's step as `restored`. The digests
were right. [DRILLS.md](../docs/DRILLS.md#the-record) now says both. A rewind also counts among a report's
restores, and goodput is still divided by the first number of groups, so a run that grew showed 102.7%.

**3. Findings that were no breach.**

| Case | What was seen | Why |
|---|---|---|
| 620021, 720243 | Stalls of 20 s and 17 s. | The last copy of a slice was on a paused or hung host, which is waited for for 15 s. |
| 420093, 420141, 420165 | The drill said that a restore had passed over an intact checkpoint. | The audit had damaged every host's disk without the drill's knowledge. |
| 420054, 420162 | A durable save never ended. | The audit had emptied the store, which then counts as absent. The case now gives `forget-store`. |
| 820106, `long-steps-hang` | Two of the new checks complained. | The audit was wrong: see finding 2, and it had counted a step of 20 s as a stall. |
| `steady.toml` | Goodput was 89 and 91%, where 95% is expected. Every promise held. | Its 432 hosts shared 8 cores. |

## Real loss of power

Two runs, with `stored_sums` at `"sync"` and `"auto"`, shared seven one-core VMs: three with a coordinator of each
run, and four with two hosts of each. Each run had 3 groups of 2 hosts, steps of 250 ms and no store. An eighth VM gave
saves, pins and rewinds, and read the log. A power cut dropped every write that had not been synced. The histories
were on another disk. The commit was 1237688.

In four minutes there were three partitions and eleven power cuts: one coordinator, all coordinators, all hosts,
and eight times everything. One of those came during a partition, three with the disks capped at 300 operations a
second, and one right after a confirmed `stop --wait`.

| | `"sync"` | `"auto"` |
|---|--:|--:|
| Steps committed, and lost or repeated | 638, 0 | 639, 0 |
| Digests compared with the replay, and wrong | 4,048, 0 | 4,181, 0 |
| Confirmed saves, pins and rewinds, none of them lost | 41, 12, 4 | 37, 13, 5 |
| Restores after a power cut, each from the newest checkpoint | 8 | 8 |
| Steps replayed, and computed again | 30, 0 | 51, 0 |

In each run, one more power cut ended in a rewind that the operator had asked for. A power cut of 3 s left a gap of at
most 6.6 s between commits. The gap was 11.4 s when the third coordinator was also cut off, as the gate demands.

At 8d52fee we repeated this for one minute, with one partition and five power cuts, three of them of everything.
The runs committed 145 and 144 steps and lost nothing. They replayed 40 steps, and computed none of them again.

This does not test the store's own syncs, nor a block that is half written. The two runs shared their disks, so a
sync of one may have saved a rename of the other. Times from different machines were compared with 0.1 s of slack.

## Drills

Each cell has the drills without a finding, of those that ran. The first round ran on 22 VMs of 8 cores, ten drills
to a VM. The second ran on one busy machine of 32 cores, because we could not get those VMs again, and so it has far fewer
random cases. In the first round, each of the three coordinators led first in some seed of each `old-disks` scenario.

| | At 1237688 | At 8d52fee |
|---|--:|--:|
| Each of the four `old-disks` scenarios, and `full-disks` | 10 of 10 | 10 of 10 |
| `bad-data` | 3 of 3 | 5 of 5 |
| Each of `one-group`, `pauses`, `quiet-faults` and `store-only` | 3 of 3 | 1 of 1 |
| `cascade` | 2 of 2 | 1 of 1 |
| `checkpoint-storm` | 1 of 1 | 1 of 1 |
| `steady` | 0 of 2 | 1 of 1, at 96.4% |
| The hand-written cases | 243 of 244 | 244 of 244 |
| Random cases of the eight older families | 685 of 692 | not run |
| Commands amid blackouts and bad disks (from 820000; from 830000) | 279 of 281 | 24 of 24 |
| Commands in storms (from 930000) | not written yet | 20 of 20 |

In the first round, the operator had over 350 rewinds, 579 resizes, 253 saves and 157 pins confirmed. Between the
rounds, 47 of 48 storms with commands (900000..900048) had no finding. In the other, the audit took a rewind's step for one
that lacked a group.

```sh
python testing/outside/audit.py '*' --jobs 18
python testing/outside/audit.py --files scenarios/old-disks/*.toml scenarios/full-disks.toml --seeds 101..111
python testing/outside/audit.py --random 820127..820128    # finding 1; the families are in its README
```

**Not covered.** The hosts were simulated, so nothing here checks PyTorch, streams, new settings, a change of
`min_groups`, `accept-loss`, `--from-store`, S3, sampled checks of subtle errors or loss spikes. The simulated workload
numbers its batches by group, so it does not show that a resize deals a real data set without loss.
