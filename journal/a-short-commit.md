# A short commit

2027-01-08

## The problem

Every host is idle from the last vote until it hears of the commit. At 48 groups of 512 the leader needed 20 ms of that, and at
240 groups 790 ms. Its messages grew with the square of a group: at 12 groups of 8,192, one machine's loss made it send 6.9 GB.
After a blackout at 48 groups of 512 it sent 9.5 GB of old commits, which the new processes ignored.

## What changed

None of these has been timed by itself. Tests count the messages of the first three.

| Change | What it saves |
|---|---|
| A group's list goes once on each link, and a lane as a difference. | In a prototype, that machine's loss cost 47 MB. |
| A new process gets no old commits. | Those 9.5 GB. |
| An ordinary commit leaves out what follows from the round before. A voter fills in its own digest. | It is one message for all links, of at most 48 bytes in the test, with no list of groups or ranks. |
| Votes are added up by section as they come. A step with no doubtful batch is reviewed from those totals. | A copy of every rank's outcome, and a dozen passes over it. Two passes over one float for each rank remain. |
| The log's [second, empty commit](a-damaged-log.md) follows 10 ms after a write, or later on a slow disk. | One of the two syncs that each step waited for. That page measured 0.19 ms. **Taken back:** after a crash in those 10 ms, damage to the last write would have lost a confirmed entry in silence, and the test of damage had to skip that window. `experiments/one_log_sync.patch` applies to 8d5c34bf. |

The last has a price. A crash within those 10 ms, and then damage to that very write, leave a log that opens one write older without a
word. The gate allows for one old disk, and hosts veto a leader that lacks a commit.

## What failed

**Sending a standby's link only the standbys' digests.** A new replacement is still behind the lead of a working group. That group's
voters then found no digest of their own, and discarded their state. The simulator showed it within 300 seeds. Such a link now gets all digests.
