# A fault leaves the last samples untrained

Ids: 9c8-K14. It was a known issue, and the independent check of the record made a case of it.

**How it showed.** One worker was killed in a run of `epochs=1`. The job exited 0, and some samples had been in no step.

**Cause.** Epochs become a number of steps. A group that has sat out k of them never reaches its last k batches.

**A fix that failed.** Hosts said whether their script counts epochs, and such a run got [a constant global batch](../a-constant-global-batch.md):
another group computed an absent group's batch in the same step. A kill then lost no sample. But every run with `epochs=` had the weaknesses of
`"constant"`, and an independent test of the change found five regressions. So it was undone.

| Id | Trigger | What happened | Likely cause, from the logs and the code |
|---|---|---|---|
| 9c8-batches-1 | A batch crashes its process, with two groups | Restores without end, or with spares a sound batch was skipped in 2 of 8 runs | The stand-in's crash counts against its own batch. |
| 9c8-batches-3 | A service that a `for` loop's body uses is away for 3 s | A sound batch was skipped, and the job exited 0 | The stand-in meets the same outage at once, which counts as proof. |
| 9c8-batches-4 | A sample crashes a stream's reader | Every group died, after each restore again | Each stand-in seeks to that sample. |
| 9c8-batches-5 | A sound batch takes 25 s, with two groups | No commit in 240 s | Each group's return calls off the other's pass. |
| 9c8-batches-6 | A batch gets its process killed | Restores without a commit, a skip or a halt | A kill counts against no batch, and each group gets the batch in turn. |

**Fix.** The run stays elastic, and its last steps make up what was missed (`run_state/catching_up.rs`). They begin as late as two passes in each group allow, so that until then
no step waits for an absent group's batch. The very last step always has all batches. A further batch is a part of the sum under the name of a group that the run does not have.
Replays after a resize already had such parts, so the exchange and the review needed little change. What is missing follows from the step log, so a stopped run of an earlier version makes up its lag too.

A stream differs in two ways. A seek is slow, so a group that is back makes up its own batches at once, one in each step. And no one knows the last step before a shard ends, so what is missing then takes further steps.
Their number already depended on faults, if every group had sat out. To keep it fixed, every step would have to be treated as the last, which is the fix that failed.

**Tests.** `test_a_kill_leaves_no_sample_untrained`, and `runs_that_count_epochs_miss_no_batch`, whose seeds add resizes, rollbacks, replays and bad batches.

**Cost.** The missed batches are computed, which takes about 1/N of the time that a group was out. With a stream it takes all of that time. The last steps have up to twice the global batch.
A batch that ends its process, and that no spare or trade has settled before, reaches other groups in those steps. A stopped run that resumes just before its end makes up all of its lag in the steps that are left, and needs host memory for those gradients.
