# A fault leaves the last samples untrained

Ids: 9c8-K14. **It is still open.** It was a known issue, and the independent check of the record made a case of it.

**How it shows.** One worker is killed in a run of `epochs=1`. The job exits 0, and some samples have been in no step.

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

All five remain bugs of `global_batch = "constant"`. Their cases are in `python/tests/open_bugs/batches/`.

**What is left to try.** Stay elastic, and train the owed batches as extra passes, dealt to all groups, within the same number of steps.
That should cost about 1/N of the stand-ins' extra time. But a sum needs more parts than groups, a stream's batches cannot be dealt out,
and a fault in the last step needs stand-ins anyway. Adding steps at the end is no way out: schedules and the trainers count on the number of steps.
