# In a small run, one hung disk keeps a stop from the store

Id: 9c8-ledger-2. Found by the independent test of the core, while it tried [the pause for an overdue checkpoint](9c8-K70-a-run-trains-on-without-a-checkpoint.md).

**How it showed.** Two groups had a working store, and every fsync of one worker hung. Training went on, but `stop --wait` failed after 121 s without any checkpoint. With three groups, `checkpoint save` had not ended after 80 s. While the run trained, each checkpoint took twice as long as the last, until the run stood still for each.

**Cause.** A late host was avoided only if half of the shards had arrived, and in a small run one host holds up more than half. So the next save chose the same writer. A save also turned to the store only between two tries of a copy. A hung disk fails none, and each that timed out doubled the next one's time.

**Fix.** A disk counts as hung if a late save still lacks its shard, or if it has finished no sum for ten seconds. Saves avoid it. Where the store may be the second node, a copy to such a disk gets two seconds. In a stop, a save is late after half of `final_save_s` at the latest.

**Tests.** `a_stop_saves_in_time_whichever_disk_of_a_small_run_hangs` and `the_only_other_disk_hangs_and_no_save_takes_longer_than_the_last`. Their rig now allows a lone copy if a host is stuck, in a stop or if there is no other host.

**What failed.** We first gave up any copy after half of `final_save_s`. Two tests with narrow links showed that the store then stood in for sound hosts. So only evidence about a disk counts.

**Cost.** A stop's checkpoint may be on one disk and in the store, if the other disk takes over ten seconds for one sum.

**What stays.** If no sum has shown the hang, as with `stored_sums = "off"` or in a held run, the save takes a minute. A short grace period then ends before it.
The same holds if the disk of the second copy began to hang less than ten seconds before the stop. The independent test of the last fixes showed that as `latest_4`, which [the deadline of a stop](../one-deadline-for-a-stop.md) has since fixed.
