# Checkpoints, launches and the status at 276,480 hosts

2027-01-08

**The problem.** With a store that takes no time, an upload took 240 s at 48 groups of 512, and would have taken six hours at 480.
That run never finished its launch. A snapshot of the run state, or one look at the status page, could depose its leader.

**The measurement.** `spareline-leader-load` drives three real coordinators with scripted hosts in virtual time, and charges the leader
the CPU time that it really takes. It has no sockets, TLS or disks, so its figures are lower bounds. They are from single runs on one core of a 32-core
Xeon VM whose load was 25 to 160, and times varied by up to a factor of two. Counts and bytes repeat.

```sh
cargo run --release -p spareline-leader-load -- --groups 480 --ranks 512 save,upload,status,blackout
```

## Checkpoints

The plan was that each section's lead runs its copies and uploads, with one hash for each section in the log. We did not build it.
It needs a new manifest, and a second copy of the rules for repairs, drains and restores, which took millions of seeds to get right.
The profile showed that the leader's cost came from two things that can go without that: a shard for every slot, and a list of all hosts in every pass.

| Option | Shards at 480 x 512 | Entry | Verdict |
|---|--:|--:|---|
| A shard for each slot | 245,760 | 17 MB | As it was. |
| At most 24,576 | 24,576 | 1.7 MB | A prototype uploaded in 14 to 26 s. But each host's list in a restore has 48 shards, 1.2 GB in all. |
| **At most 8,192, or three for each rank** | 8,192 | 0.59 MB | Chosen. |

Fewer shards cost something. At 480 groups each holder serves 176 GB in a restore, which is 7 s at 200 Gbit/s where the floor is 3.8 s. That is arithmetic,
not a measurement. Writers, copies and downloads must also be spread over the machines on purpose: in the order of the hosts' IDs, a third of them would take all copies.

The manager now looks hosts up one by one, and rests in proportion to the shards and the unusual hosts. Up to 1,024 transfers run at once.

| Groups x ranks | Upload before | Upload after | Entry before | Entry after |
|---|--:|--:|--:|--:|
| 48 x 512 | 240 s | 2.6 s | 1,670 kB | 566 kB |
| 64 x 2,048 | | 2.6 s | | 581 kB |
| 12 x 8,192 | | 10.4 s | 7 MB | 1,706 kB |
| 480 x 512 | 6 hours, from its rate | 4.5 s | 17 MB | 585 kB |

## The launch

We guessed that placement was the cost, and that it must keep its free lists between entries. It was 0.6% of the profile. The time went elsewhere:

- Admission waited for the next poll whenever 1,024 hosts had yet to move behind a relay. That limit is gone, since the limit on connections does the same.
- A spare whose relay's slot was still vacant kept its own connection, and so held up later hosts.
- Before each of some 430 entries the leader judged every host, which took about 100 ms, and after each it asked every host whether it must be told something.

So a crowd now begins a *rush*, in which the leader only admits and places. One entry that does both would save a round of consensus of 3 ms, and was left out.

| After | 120 x 512 | 480 x 512 |
|---|--:|--:|
| Nothing | 24 to 28 s | No step after 390 s |
| Copies sought by lane, and checkpoints as above | 25.7 s | No step after 120 s, even with a leader that takes no time |
| The rush, and a relay for early spares | 17.8 s | |
| Heartbeats that end at the leads, a wake for each hello, and notices only to the groups that change | 16.8 s | All slots filled after 33 s, then two elections and no step after 70 s |
| No whole decision between two batches of lanes, and polls that read only speakers | | 60 s |
| No look at full groups in a rush | 14.7 s | 52 s, and 69 s under twice the load |

Each includes 2 s for the first election and a step of 5.25 s.

## After a blackout

A replay searched every disk once for each rank, and built a set of all files in each decision. It now has an index by rank, and searches once in a round.
The lists of shards leave in batches. These are the times from the loss of power to the first new commit, with one to six steps to replay:

| After | 48 x 512 | 120 x 512 |
|---|--:|--:|
| Nothing | | 147 s |
| Checkpoints as above | 23 s | 55 s |
| The rush, leads, the index, and lanes that wait for the end of the rush | 13.8 s | 25 s |

At 120 x 512 the restore's entry still deposed the leader twice, because it sent each host its whole group in one event of 2 s. At 480 x 512 we ended
the run after 72 s, when 86% of the hosts were back. It showed a mistake of ours. Seeking copies lane by lane is quick while there are some, but after a blackout
each failed host searched its whole lane in vain. One decision took 3 s, most likely for that reason. A decision now remembers what it found. That has not been measured.

## Snapshots and the status

A snapshot took 356 ms to encode. Three ways to move that were weighed, and only the last was built.

1. Clone the state for another thread. The clone has half a million strings, and would itself take too long.
2. Share the state, and copy it on a write. That is free until an entry changes a host during the encoding, and then as bad as the first.
3. **Keep a second state on another thread, which applies the same entries.** It costs that memory again, and the deciding thread only hands over bytes.

That thread also writes the snapshot ahead, a megabyte at a time, so the compaction only switches to it. The replica still clones its 27 MB once.

The status with all hosts took 215 ms. It now comes in answers of 16,384 hosts, of which one takes 24 ms. The summary fell from 33 to 6.5 ms.

## Starting NCCL

Each of n ranks waited for n keys in rank 0's store. With one key that all append to, 2,048 ranks take 0.43 s of the store's thread in place of 36 s.
Ranks that wait for each other still poll, because a wait in the store cannot be aborted as easily, but all together at most 20,000 times a second.

## What is left

[A later entry](a-section-votes-once.md) encodes each list once, and has newer figures.

- **Lists that grow with hosts x groups.** At 480 x 512 a launch sends 3.3 GB of lanes, which takes about 20 s, and a replay about 6 GB of lists of sums.
  Each is encoded for its host. Encoding a lane's once would save most of that time. Only a tree would save the bytes.
- **Events over 50 ms.** An entry that admits 2,048 hosts takes about 70 ms, the end of a rush 360 ms, and a pass of an upload up to 84 ms at 480 x 512 and 133 ms at 12 x 8,192.
- **A checkpoint's entry** is 0.6 to 1.7 MB, where one hash for each section would be under 100 kB.
- **Launchers.** They are woken when the run's end gets further, but still poll for all else, and `launcher_poll` still sets how long a silent one is waited for.
  Each keeps a connection to every coordinator and one more for those wakes. No run has had 34,560 of them.
- **Every host still dials the coordinators once** before it moves behind its lead. The benchmark leaves out those handshakes.
- While a slot is open and cannot be filled, each decision builds the occupancy of all slots.
