# The goodput since the first step, and a stopped run's folder

2027-01-10

**The problem.** A coordinator counts the lost time from the log's entries, and its log begins at the latest Raft snapshot. So each new job forgot all but the last few thousand steps.
And `status`, `log` and `hosts` needed a running coordinator, which a job takes with it.

| Where the totals live | Verdict |
|---|---|
| In the run state | Not built. Every coordinator would have all of them, but the whole timeline would move into the replicated core, with its medians of floats, and any change to how a stall is counted would change the log's format. |
| The leader logs them now and then | Not built. It needs a new kind of entry, and a new leader that was just replaced would log zeros over them. |
| **Each coordinator writes them before it compacts its log** | Chosen. It costs one small synced file for every 4,096 entries. A coordinator that gets a snapshot in place of entries leaves those out. |

**A killed run** is read only as far as a log knows that it has committed. That index is saved with the next write, so it can be a few entries behind. Later entries may never commit, and `spareline log` must not list them.

**Tokens have no metric.** We meant to add up `divide_by`, which the log has. But that is a mean over a group's ranks, and torchtitan's and Lightning's adapters pass a share of a step there. A count needs a number of its own in the vote.
