# A checker with its own ledger

2027-01-01

**Problem.** A review of e478ea6 found four ways to lose a confirmed, pinned checkpoint, and a restore that never
went up again. The simulator had passed a million seeds. Its checker asked the product what it owed: a pin was checked
only while the catalog still listed it, and a restore only at its log entry. Once, when a drain took the last copies of a
shard away, we changed the checker so that the seed passed. And the trainer became deterministic whenever the run would
otherwise have halted, so no lost sum could fail a seed.

## The ledger

The checker now writes down what an operator is told: each complete or durable checkpoint, each answered pin and rewind,
each dismissal of a drained host, and each sum of which the status does not warn. It applies the retention rules of
[CHECKPOINTS.md](../docs/CHECKPOINTS.md#retention) to that record by itself (`record/ledger.rs`).

| Option | Verdict |
|---|---|
| At the end of a seed, look whether the bytes are there. | A seed has dozens of faults, and one of them would explain almost any loss. |
| Excuse a loss if faults touched every holder. | This hides a run that deletes one copy and leaves the other to a fault. |
| **Watch every removal, and ask who made it.** | Chosen. A fault may destroy anything. The run may not remove one sound file that it owes. |

| What happens | What the checker demands |
|---|---|
| The run removes or overwrites a shard or a sum | The ledger has released it. What it has not released is listed, with its pin. |
| A drained host is dismissed | It has no last copy of an owed shard, or of a sum after the newest checkpoint. Its disk is then wiped. |
| A rewind is logged | Its target had not been destroyed before the command. The store's record gets it. |
| A step is replayed | No later checkpoint has been in reach for eight seconds. This judges a restore by where it ends up. |
| A host votes | It has synced the sum of the step before, or has waited `sum_write_s` for it. |
| A replay halts or diverges | No checkpoint in reach leads to the run's state by the sums in reach. The checker tries each, with real arithmetic. |
| The faults have ended | If the bytes of an exact replay exist anywhere, a plain resume must succeed. Only otherwise does the operator set `accept_divergence`. A rewind to a pin must load that very checkpoint. |

A trainer that stays nondeterministic needed an exact oracle, or every state after a replay would have been excused. Its
noise follows from the number of the restore, so the checker knows the hosts' state bit for bit, also after the run has
accepted a divergence (`record/drift.rs`). Four seeds in ten have such a trainer.

**What is still excused.**

- A run may halt while the holders of a sum or a checkpoint are away for longer than it is configured to wait. Nothing is
  lost then, and the checker demands that it resumes exactly.
- A run that has ended accepts a rewind to a destroyed checkpoint, because it has no host that could read the disks.
- When more coordinators' disks are bad than the run is promised to survive, removals are not judged, and the trainer is deterministic.
- A leader that has itself just started may restore although a live host has the state, if that host needs over a second to
  reconnect. Four of 100,000 seeds did that. The old checker excused every restore within 4 s of any election.

## The faults

New are a run that starts from another's checkpoint, which is then deleted; `accept_divergence`; a blackout from which the
holders or the store return late; a second blackout during the load; drains of a pin's holders or of removed groups; and one
wrong read of a sound object. A bad batch is now a position in the data, so it moves to another group in a resize.

We built this on e478ea6 first. [experiments/ledger](../experiments/ledger/README.md) repeats it. Of seeds 0 to 19,999, 1,446 failed:

| Cause | Seeds | First |
|---|--:|--:|
| `accept_divergence` drops a checkpoint | 431 | 22 |
| A drain takes the last copy of a sum | 288 | 110 |
| One bad read drops a checkpoint | 211 | 21 |
| A rewind to a destroyed checkpoint is accepted | 202 | 280 |
| A drain takes the last copy of a shard | 109 | 74 |
| A restore stays on an older checkpoint beside a newer one | 59 | 23 |
| A replay overwrites a shard | 53 | 276 |
| A restore stays on a deleted origin, and the run never recovers | 30 | 77 |
| A checkpoint is completed with a copy on a drained host | 22 | 852 |
| One damaged shard drops a checkpoint | 19 | 59 |
| A replay that saves a step again drops its listing or its pin | 14 | 1351 |
| Others | 8 | 3774 |

A script sorts the seeds by their message and their trace, so one with several faults may be in the wrong row. The review had not
found the lost pin. The row about a drained host's copy was too strict: a drain may take one of two copies, and the checker now allows that.
