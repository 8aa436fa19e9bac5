# No machine leaves a run that lacks a disk

Ids: 9c8-history-7. Found by the independent test with a recorded load. [The wait for a disk](9c8-K2-steps-commit-without-a-sum.md) had caused it.

**How it showed.** With noisy kernels and all disks full, neither `drain --force` nor a SIGTERM let a machine go.

**Cause.** Groups left, returned and handed over only in a commit's entry.

**Fix.** The retry of a step that no disk takes makes the same changes, but evicts no straggler. A returning group resyncs in chunks, since a transfer needs commits.

**Tests.** `the_last_copy_of_a_shard_leaves_only_by_force_or_after_a_sigterm`, which has the default mode again, and `groups_rejoin_and_hand_over_while_no_disk_takes_the_step`.

**Cost.** None while steps commit.
