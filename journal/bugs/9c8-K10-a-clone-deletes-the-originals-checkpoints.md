# A clone deletes the original's checkpoints, and an old log goes on in silence

Ids: 9c8-K10, 9c8-K9. Both were known issues, and both are only narrowed.

**How it showed.** A clone of a live run's disk trained on if the original had published no checkpoint since. Its first manifest then vetoed the original, and its retention deleted that run's checkpoints. The only coordinator's old disk went on in the same way if no host objected.

**Cause.** The store showed a log's progress only once in a checkpoint interval.

**Fix.** A leader writes an empty object that names its latest commit, at once and then every 5 s. It is evidence like a manifest, for coordinators and for hosts that are about to publish or sweep. A leader writes none beside a mark that its log has not been checked against, so a clone with a slow first read does not veto the original.

**Tests.** `a_clone_is_stopped_by_commits_that_no_checkpoint_shows`.

**Cost.** One write, one deletion and a few listings every 5 s. Two logs that start in the same instant may veto each other, and one then needs `accept-loss`. A run that has ended writes no mark.

**Tried.** A new leader first marked the last entry that it had applied. That was of the earlier term, which the clone had too, and the clone won the store in the 5 s until the next mark.

**What stays.** A clone that starts while the original is at rest [cannot be told from a volume that has moved](a-copy-on-another-machine-shares-the-store.md). To keep the checkpoints that it began with, every requeued job would have to keep its own for good. Commits of the last 5 s, and those of a run without a store, still need another witness.

**The last stop's checkpoint stays.** The store keeps the checkpoint at which the run last ended until it next ends, which costs one checkpoint however often a job is requeued. So a clone's first job leaves the original its latest state. Its second job does not.
Keeping every inherited checkpoint for some days would need a wall clock in the log, and would hold dozens of checkpoints for a job that is requeued every few hours.

**Weighed, and not built.** A folder that is on another machine than before could keep all that it finds in the store until an operator says otherwise. A clone that keeps its host name, as a pod's does, would not be seen.
And each volume that has merely moved would leave `keep_last_checkpoints` more checkpoints there for good. A token in the store does not help, because the clone has a copy of that too.
