# One sync for a commit

2027-01-10

**The problem.** From the last exchange to the update, a worker waited 13 to 42 ms at 48 groups ([the second table](the-second-table.md)). The limit is two round trips and one sync of a coordinator, beside one sync of the gradient log.

We read the path from end to end. The short announcement already left first, the leader already sent an entry before its own sync, and nothing on the path polls. But every coordinator synced **twice** before it answered, because [a second, empty commit](a-damaged-log.md) keeps damage from undoing a write in silence.

## The options

| Option | Verdict |
|---|---|
| Put the empty commit off | [Tried before, and taken back](a-short-commit.md): a crash and then damage lost a confirmed entry. |
| Both commits of the database under one sync | Rejected. A power cut could tear both, and every coordinator would lose its log at once. |
| A copy of the write in a second file, synced beside the database's first commit | Not built. Two flushes of one disk may queue, and the database's own work stays on the path. |
| **A redo file first, and the database on another thread** | Chosen. The write goes into a preallocated ring twice, with one sync. The database then takes all waiting writes in one transaction, still twice. |
| The same, but the database only when the ring is full | Rejected. `log.redb` would be minutes behind at rest, and one lost file would go unnoticed. |

The disk now gets three syncs for a write in place of two, but only the first is waited for. Snapshots, writes over 128 KiB and each start's first write go straight to the database.

Records belong to a *series* that each start draws, and the database notes its last record. Otherwise a log that was restored from a backup, and written to, could take the records of its former future.
The first version missed a case: the copy that `accept-loss` sets aside would have been rolled forward, when it was put back, by the very write that had dropped its entries. So setting aside begins a new series.

`spareline profile` now gives the coordinators' time apart from that of the messages, so that a run on many machines can show which of them is left.

## Figures

These are release builds on a machine of their own, in three turns. Only the coordinators' program differs between the columns.

| In ms | Two syncs | One |
|---|--:|--:|
| 48 simulated groups, each sync of a coordinator 2 ms slower: from the last exchange until half have heard, median | 7.5, 7.2, 7.8 | 4.8, 4.0, 4.2 |
| The same, ninetieth percentile | 9.0, 8.2, 9.6 | 5.9, 5.0, 5.0 |
| `short` on the real disk: the mean wait for the commit | 4.6, 4.2, 4.2 | 4.4, 3.7, 5.0 |

    python benchmarks/commit.py --groups 48 --sync-ms 2 --steps 40 --parameters 1000000

With one sync the coordinators take 3.1 to 3.6 ms, of which 2 are the added delay, and the vote and the announcement 1.0 to 1.3. On this machine's own disk the gain is within the noise.
All of it ran on loopback. **So we have not explained the 13 to 42 ms** of separate machines: a second sync of the 2 ms that was typical there is only a small part of them.

## Full garbage collections

A profile of a model with 1,134 tensors showed 15 to 24 ms a step in a function that takes 0.3 ms. It was one full collection of 250 to 310 ms, every few dozen steps, on each host. A pass holds two Python objects for each gradient, and the norms for clipping held a third until the next exchange.
Whatever is alive when the middle generation is swept counts as long-lived, and Python sweeps everything once those have grown by a quarter.

| Option | Verdict |
|---|---|
| `gc.freeze()` after the warm-up | Rejected. The checks look for unsaved tensors with `gc.get_objects()`, which leaves out what is frozen. |
| Sweep the middle generation between passes | Not enough alone: the norms brought on a full collection after some 85 steps. |
| **That, and the norms in one tensor for each bucket** | Chosen. The sweep takes 0.3 ms, and is skipped unless it would be due soon. |

One full collection still follows the first steps, which make the lasting views of each parameter.

The table has four hosts with 1,134 tensors, 16 MiB and 50 ms of compute, for 216 steps. Both builds ran side by side, in three turns. The leader evicted hosts for their pauses.

| | Before | After |
|---|--:|--:|
| Full collections, on all hosts | 14, 13, 15 | 4, 4, 4 |
| Batches that were left out | 10, 7, 10 | 2, 2, 0 |
| The time for a batch of every group, in ms | 230, 200, 263 | 213, 187, 236 |

## What stands in the way of 6 ms

In the one turn with a quiet host, `short` took 133.9 ms in plain PyTorch, 150.2 before these changes and the ring, and 145.7 after them, with a save in every ten steps. The medians were 133.4, 146.3 and 142.1.
So it still costs 12 ms more, or 9 without the saves. In the other turns the host's noise was larger than that.

| Phase of that run | Plain | Spareline | What would shorten it |
|---|--:|--:|---|
| Passes, with the hooks and the marks | 113.5 | 116.3 | Hooks in native code |
| The comparison with the marks, the loop's checks and the next task | 0.6 | 6.9 | One read of the gradient for the comparison and the hash |
| The state's digest and the gradient's hash | | 3.5 | The same |
| The exchange | 14.5 | 8.8 | |
| The commit, with the wait for the slowest host | | 3.7 | |
| The update, with its preparation and digests | 5.2 | 6.5 | |
