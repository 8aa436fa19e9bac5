# The last save needs a disk, and the last host but one leaves too soon

Ids: the simulator's seeds 6900000904107, 6900000731181 and 6900002000815. The first part was a known issue.

## A full or hung disk

**How it showed.** A pre-emption saved nothing if the last worker that held some shard had a full or hung disk, although its memory had the state and the store worked.

| Option | Verdict |
|---|---|
| Stream the snapshot straight to the store | Rejected. An object's name has its checksum, which is known only at the end, and a second try could not go to another host. |
| Keep every snapshot of a stop in memory beside its file | Rejected. Each pre-emption would pay that memory for a rare fault. |
| **The leader asks for a snapshot in memory if a rank has no other writer** | Chosen. A restore already serves downloads from memory, so copies and uploads needed only another source. |

A shard in memory counts as no copy. Other ranks' disks take two copies of it, or the store completes the checkpoint as it does any lone one. A disk that has hung unnoticed costs one share of the notice first, or two if a second writer is tried.
While no shard at all is written, they may only be large, so the leader allows 50 MB/s for them, but no more than half of the notice. Without that cap, a shard of 12 GB got its second try after four minutes (seed 6900003200284). A sound save that is as slow now pays for the second snapshot too.

**Cost.** The shard's size in CPU memory. Beside a hung disk it is up to twice that, because the first snapshot is not cancelled: that disk may only be slow.

**A frozen file system.** The simulator's hung disk stalls only shards. With real processes and every write under the worker's folder blocked, the network thread stood in its write of `log_id`, and nothing was saved. The history and the logs are on that disk too.

| Option | Verdict |
|---|---|
| A thread for `log_id` that the host waits for | Tried first. It adds two wake-ups to each commit, and leaves the other two files. |
| Logs in memory, which the launcher copies to the disk | Not built. A killed launcher would take its workers' last words along. |
| **A thread for each file, and a wait only where a promise needs one** | Chosen. |

Nobody waits for `log_id`, which was never synced before the host acted. The history is waited for before the next message to the leader, for 0.1 s at most, so the update's line is written beside the next pass.
Python's `print` and `logging` wait for 2 s at most. After a wait has run out, none follows until that write has ended, and 16,384 writes are kept meanwhile.
A native library's own write to stderr, and a file that the script opens, still block their thread. The cost is in [the record of these fixes](what-was-left-of-the-losses.md).

**Tests.** `test_a_job_is_saved_although_its_machine_can_write_no_file`, `a_preemption_saves_although_no_host_of_a_rank_can_write_to_its_disk`, `a_preemption_stores_its_last_step_although_no_disk_takes_a_shard`. The simulator's pre-emptions now strike the last group's disks too. Its checker accepts a lone shard of a stop that is in memory, or whose copy was given to a disk that hangs.

## The last host but one

**How it showed.** Signalled hosts were dismissed at once, because one host of their rank stayed. In one seed that host's trainer then lost the state. In the other it had its own signal a second later, and its mount of the store hung. The dismissed hosts had 14 to 30 s left.

**Fix.** A signalled host stays while only one other host or spare could save its rank. In a pause its state remains current, so it stays until just before its kill. While the run trains, its group trains on for half of the notice. That costs no step: the group is out for as long as before, only later.

**Tried.** At first the host left training at once, and stayed idle for a sixth of the notice. That delayed its successor, and its state went stale. In the third seed the lone group then lost the only copy.

**What stays.** If the last group's signal comes later still, nothing backs it up.

**Test.** `a_signalled_host_stays_while_only_one_other_could_save`.
