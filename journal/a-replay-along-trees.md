# A replay along trees

[At 480 machines](the-fourth-table.md#faults) nine replayed steps took 23 s, three healthy workers were evicted for broken links, and the first new exchange waited 8 s. The records were lost.

**The simulator shows the same once a first packet between two hosts takes up to 2.5 s: 18 s, and two evictions. With the changes below it takes 2.8 s, and evicts nobody.** No real machines have run them yet.

## Four causes

1. **Four disks served 480 readers.** That Gloo shared the hosts' network, so no trainer gathered. A sum of 2 MiB has two stripes, and each holder sent 240 MiB in every step. That alone is 1.6 s a step at 160 MB/s.
2. **Every host that waited pinged its partners.** After a heartbeat timeout without its sum, each dialled about 25 hosts to which it had no connection. A slow first packet then passed for a broken link. A live exchange pings the same hosts, but reports its connect as progress, and the leader does not judge links meanwhile. A replay reported none.
3. **In the pause before the restore, each host asked its whole lane for a live copy**, one peer after another. We found this only because the simulator still showed 403 peers after we had fixed the first two.
4. **A large Gloo lane connected to its partners only in its first live round.** Each eviction also began a new lane, and so did the return of the evicted.

We had guessed at a separate network for the gather that is built again at each eviction. There was none.

## How a sum spreads

| Option | Why not |
|---|---|
| More stripes for a small sum | Each costs a sync in every live step, and every reader would have more holders. |
| Gather over Gloo on a shared network too | It moves each sum twice, one at a time, and a failure aborts the lane. |
| The hosts follow the exchange's all-gather | A sum of 16 blocks cannot be cut for 480 hosts, and each host would open 25 connections. |
| A ring | One sum on each link, but 480 hops, whose delays add up. |
| **Two binary trees, whose inner hosts are each other's leaves** | Chosen. One sum on each link, at most four neighbours, and at most 16 hops. |

Only the last was built.

- **Hosts need not agree on the trees.** A host asks its neighbour, who answers once it has the blocks. The log's checksum judges the sum as before, and a host whose neighbour fails turns to the disks.
- **A neighbour that waits says so at each heartbeat, and names the files.** Without that, one failure would send a whole subtree to the disks. A word without names could keep a lost request alive for ever.
- **A neighbour gets 6 s more than a holder**, which is the time of two dials. That is a constant, since before its first answer a host has measured nothing. A dead link therefore costs a replay about 7 s once, and evicts nobody.
- **A host pings only after a holder has been silent too**, and then only holders and neighbours. One that reaches nobody is still evicted.
- **In a pause of over 16 groups, a host asks only its neighbours for the state, and two hosts that the leader names.** The replay then finds its connections open. A live copy that neither the leader nor one of those neighbours can reach goes unnoticed, as one that nobody could reach did before.

## What it gains

These are simulated, with links of 160 MB/s and one seed each. The time runs from the replay's first round to the commit of its last step but one. The third cause was not yet fixed in these runs.

| Groups, sum and steps | First packets | Before | With the trees | Evicted, before and after |
|---|---|--:|--:|--:|
| 48, 4 MiB, 19 | At once | 161 ms a step | 37 ms, against a limit of 26 | 0, 0 |
| 480, 2 MiB, 9 | At once | 14.1 s | 0.42 s, against 0.12 | 0, 0 |
| 192, 2 MiB, 9 | Up to 2.5 s | 8.2 s | 2.8 s | 1, 0 |
| 480, 2 MiB, 9 | Up to 2.5 s | 18.3 s | 2.8 s | 2, 0 |

The simulator cannot hold a sum of 8 MiB. By the first row, that would take about 0.07 s a step at 48 groups.
With eight PyTorch groups and Gloo made to connect lazily, all 56 connects came within 0.05 s at the replay's start, and none after it.

## The trainers' gather

It was one all-reduce of the backend. That connected a large Gloo lane to all of its hosts, and NCCL to a ring that the exchange does not use. It now goes by the exchange's stages, and moves as many bytes as before.

The first gather of a replay often failed, so that its sum went over the hosts' network. The leader names the holders only after it has announced the round, and a host that knew none joined with nothing. It now waits for those names.

A worker without a network of its own never joined a gather, and the others waited 24 s for it. Those who gather now count themselves when the lane meets, which costs them two more calls of the store.
The leader could have decided instead, but only a logged round reaches all hosts alike, and that would have needed a new report and a new field.

## Work after a replayed step

`on_step` may change the state, so its result can be compared with the log only after it has run. A wrong replay therefore overwrites that step's export.

| Option | Why not |
|---|---|
| The main group waits in `run.is_main` until another has checked the step | A lone group has no other, and deputies wait for the main group. |
| A digest at that question | The ranks of a group could answer differently, and wait in a collective for ever. |
| No main group only if the script has been edited | It misses an update that is not deterministic, and a step that is computed again with other bits. |
| No main group for a step whose work is done, which the next step's commit shows | Built in ed6882d5, and taken back. An export that a power cut had taken from the page cache stayed torn or lost, without a word. A plain restart from the checkpoint writes it again. |
| The same, except in the last minutes before the cut | The log does not say when a step committed, and a file system that uploads in the background may hold a file for longer. |

**So a replayed step keeps its main group.** A wrong replay halts the run, and the right one then writes that export again. A lost export would have had no remedy.

## What was left

Each group still fetches a checkpoint's shards from their two holders. The runs at 480 restored step 0, so they did not show that.

## Why a restore and a resync miss 80% of a plain copy

We changed neither. These are release builds on five cores of a busy machine, with states of 2 GB and files in memory.

| | Rate | Plain copy | Share |
|---|--:|--:|--:|
| A restore of two hosts, three runs | 1.3, 2.5 and 1.9 GB/s | 4.5, 7.5 and 6.6 GB/s | 30, 33 and 30% |
| A resync, for joins at 0, 33 and 67% of a step | 1.7, 0.7 and 1.3 GB/s | 1.5 GB/s | 69% |

A resync is as fast as the copy if it begins with a step. Otherwise it waits out an exchange, during which its sources give nothing, [as before](page-faults.md).

`perf` gave the first restore 10.6 core-seconds. The plain read does only the work of the third row.

| Work | Core-seconds |
|---|--:|
| Fresh pages for the trainer's own state | 3.0 |
| Fresh pages for the shards' buffers, and the rest of that thread's time in the kernel | 2.7 |
| Copying the files | 1.0 |
| The shards' checksums | 1.5 |
| Installing them | 0.8 |
| The state's digest | 0.8 |
| The rest | 0.8 |

The buffers are the largest part that a design could remove. Without them five cores would still need 1.6 s, which is 55% of that run's plain read.
A loop that reads 1 GiB took 0.40 s into fresh pages (once 1.4), 0.28 s into used ones, 0.5 s with `MADV_POPULATE_WRITE`, and 0.7 to 1.2 s with huge pages. So only reuse gains, and two shards that are both in flight leave no buffer to reuse.
We did not measure the restore from a store again.
