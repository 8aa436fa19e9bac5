# A fault leaves the last samples untrained

Ids: 9c8-K14. It was a known issue, and the independent check of the record made a case of it.

**How it showed.** One worker was killed in a run of `epochs=1`. The job exited 0, and some samples had been in no step.

**Cause.** Epochs become a number of steps. A group that had sat out k of them never reached its last k batches.

**Fix.** Hosts say whether their script ends after a number of epochs, and the log keeps that. Such a run has a constant global batch in place of an
elastic one: another group computes an absent group's batch, as an extra pass of the same step. That covers `epochs=`, `Stream(epochs=)` and the
trainers' epochs. The `committed` event names those absent groups, so that the audit can follow.

| Option | Verdict |
|---|---|
| Add steps at the end | Not built. Schedules and the trainers count on the number of steps. |
| Stay elastic, and deal the owed batches to all groups later | Not built. It costs about 1/N of the extra time. But a sum would need more parts than groups, a stream's batches cannot be dealt out, and the last step needs stand-ins anyway. |
| **Stand-ins in the step itself** | Chosen. No batch is ever owed, so stops, rollbacks and `--from-store` stay as they are. |

**Test.** `test_a_kill_leaves_no_sample_untrained`.

**Cost.** That of [a constant batch](../a-constant-global-batch.md): while a group is out a step takes twice as long, and the planner gives 95.0% in place of 97.9%, or far less
if spares run out. A batch that ends its process also ends its stand-in's, which in a run of two groups forces a restore (9c8-K48). `"balanced"` costs less time, and `steps=` stays elastic.

**What is left.** A group that fell behind before the upgrade, or in a job that asked for steps, stays behind.
