# What the planner lacked

2027-01-01

**Problem.** `spareline plan` must be within 2 points of a drill. It was 3.8 points too hopeful on
`quiet-faults`, 4.1 on `checkpoint-storm` and 7.5 on `pauses`. We laid each drill's commits and faults
beside the model's, second by second.

| Drill | What happened | What the model had | What it has now |
|---|---|---|---|
| `pauses` | Two of three coordinators were down for 5 s, and the gate took 1.4 s more. | Any coordinator's fault was one failover. | Each coordinator, and a majority. |
| `checkpoint-storm` | Power failed in mid-save, so a whole interval was replayed. | Always half an interval. | A clock of training, and the checkpoint that each tier has by it. |
| `store-only` | The state came from the store. | Always the disks. | The store, with its lag, once the disks are lost. |
| `quiet-faults` | A broken link stalled all for 1.2 s, and a slow host twice. | A silence and a hang. | The leader's rules for both. |

**The comparison was at fault too.** The planner was given the *median* step of the very run that it
was to predict. Goodput goes by the mean, which saves and a busy machine pull up. It now gets the mean
step of a separate run without faults, and so predicts.

**What we did not do.** A cost for each scenario would have fitted at once and said nothing about six
weeks. The new costs are the leader's own constants, but for `gate_s`, which is measured in `pauses`. To
see whether the model carries over, we wrote `experiments/planner/unseen.toml` afterwards, with other sizes
and faults. [PLANNING.md](../docs/PLANNING.md) has the results.

**What it changed for Kestrel.** Nearly nothing, as six weeks are made of hosts' faults. But once
coordinators can be down together, it matters how long they stay down. The plan assumes an hour to replace
one, where hosts take a day.

**The restore from the store** stayed at 8.7 minutes. We had hoped that the model added up what the
product overlaps. It does not: downloads come before the choice of a checkpoint, so that the choice never
rests on bytes that nobody has seen. Overlapping the load would win 49 s of the 220 that the aim needs.
