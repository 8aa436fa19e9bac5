# A section votes once, and hosts share their notices

2027-01-08

**The problem.** Heartbeats ended at the leads, but the leader still did some work for each host in each step, and much at each election.
At 480 groups of 512 it took 0.21 to 0.31 cores, a launch 52 to 69 s, and a restore after a blackout had never been seen to end.
Nobody had timed a commit over TLS.

## The measurements

Both have three real coordinators, checkpoints and stored sums. Each figure is from one run on an otherwise idle VM with 32 AMD EPYC cores,
on which the two benchmarks ran side by side.

`spareline-leader-load --groups G --ranks R` has the leads' real logic, scripted hosts, and no sockets or disks. It runs in virtual time, charges the leader
its real CPU time, 1 ms for a sync and 25 Gbit/s for what it sends, and takes 5.25 s for a step.

| Groups x ranks | 48 x 512 | 12 x 8,192 | 64 x 2,048 | 480 x 512 | Target |
|---|--:|--:|--:|--:|--:|
| Hosts | 27,648 | 110,592 | 147,456 | 276,480 | |
| The leader's cores in ordinary steps | 0.03 | 0.07 | 0.08 | 0.12 | 0.15 |
| During a save | 0.12 | **0.20** | 0.14 | 0.15 | 0.15 |
| Last vote to the announcement, ms | 2.7 | **9.3** | **5.2** | **9.0** | 5 |
| Longest event in ordinary steps, ms | 9 | 42 | 27 | 15 | 50 |
| With a save, an upload, the status, a domain's loss or an election | **97** | **138** | **87** | **103** | 50 |
| In a launch | 21 | **55** | **346** | **114** | 50 |
| After a blackout | **232** | **2,879** | **337** | **418** | 50 |
| Launch to the first commit, s | 9.8 | 15.7 | 17.2 | 25.5 | 30 |
| A domain's loss adds to a step, s | 0.00 | 0.05 | 0.02 | 0.02 | 1 |
| An election adds, s | 0.2 | **2.2** | **2.1** | **4.0** | 1 |
| An upload, s | 2.6 | 8.8 | 2.0 | 3.0 | 30 |
| A blackout to the first new commit, less that step, s | 6 | **27** | **23** | **45** | 15 |

No run had a needless election, or blamed a healthy host. The event of 2.9 s came before a group's list was encoded once for all links. Since then, the longest on a busy machine was 453 ms.

`spareline-bench control-plane --no-faults --scripted --pools 21` has real processes, disks and TLS, on loopback. Each lead is a real host core with a stand-in trainer. Its members
are scripted, and live inside it. Those of one whole section have real sockets and vote last, so that the time includes both hops, up and down.

| Groups x ranks | 48 x 512 | 12 x 8,192 | 64 x 2,048 | 480 x 512 | Target |
|---|--:|--:|--:|--:|--:|
| Steps timed, and their length | 15 of 2 s | 15 of 2 s | 28 of 2 s | 20 of 5 s | |
| Last vote to the commit, median, ms | 4.8 | 9 | 21 | 31 | |
| To the last lead told | 8.8 | 16 | 25 | 39 | |
| To the last host told | **11** | **20** | **31** | **47** | 7 |
| The worst step | 21 | **81** | **65** | **228** | 25 |
| The leader's process, cores | 0.16 | 0.28 | 0.29 | 0.32 | |
| The leader's death to the next commit, s | | 1.6 | 1.7 | 4.8 | 1 |

The first column is from a run of its own, before the groups' marks were kept, and completed no checkpoint. The last was ended before its final check of the hosts' state.
Up to 30 leads share a thread there, which real ones would not. We have not found out why the commit takes 31 ms with sockets and 9 ms without.

Neither benchmark's launch has a TLS handshake for each host, which a real one has with each coordinator. Without `--scripted`, 1,152 hosts took 16 to 42 s to their first commit,
and the coordinators reset connections meanwhile. That machine's load was over 120, so this wants a second look on an idle one.

## What changed

A share is of the leader's profile before the change, on a busy machine. The changes were timed in batches, so this is all that is known of each by itself.

| Change | What it had cost |
|---|---|
| A lead adds up its section's votes. | 245,760 requests in each step |
| A lead joins its members' reports of written sums, and the leader keeps totals of the stripes. | Most of a quarter of the profile in steps, and several searches of 122,880 stripes in each commit |
| Only lanes on one machine are visited for their keepers. | 14% in steps |
| Hellos that come together share their welcome, round and relay. | A quarter of a launch with seven elections, and 3 GB |
| A lane, a list of sums and a list of shards are encoded once, and all links share those bytes. | Encoding took 29 s of that launch, and 1.6 s of one afterwards. |
| An entry visits only the groups and lanes that it has changed. | 185 ms for a machine's loss |
| In a rush, a host hears of its group only behind its lead. | 1 GB in a launch of 240 groups |
| Each group's trust is summed up once, and not at each commit. | About five passes over all hosts in each commit |
| A check, a trial or a stand-in needs the ranks' passes only of the groups in it. | A report from every host, which made each a sample |
| A follower keeps blank sessions at hand. | 60 ms of page faults at an election with 69,120 hosts. It costs each follower that memory. |
| A rush has no scans between its looks, and those are rarer while many hosts are absent. | Two fifths of the profile after a blackout |

## What we did not build

- **A hash for a section's stored sums.** A stripe's two holders are in different groups, and the pairs differ from lane to lane. So no two sections' hashes could be compared.
- **A lead that resumes its members' sessions.** Only that would make an election's cost grow with sections. It would need each member's inventory, sums and settings, and
  the leader would have to commit before it had them. An election now costs about 14 µs for each host, and is rare.
- **A tree for the lanes.** A launch of 480 groups still sends 3.3 GB, and a replay 9.4 GB more. That is 4 s at 25 Gbit/s.
- **Hosts that dial their lead first.** Most of a launch and of a blackout is still two hellos from each host. Machines take minutes to boot, so nobody would notice yet.

For the same reasons nothing that sections were meant to replace could go. Batches still carry the exceptions, new hosts still dial in turns, hosts behind a silent lead
still need their excuse, a new leader still waits for each hello, launchers still poll, and a poll of some milliseconds must still keep out of a commit's way.

## What failed

**A lead that repeated its section's vote to a new leader.** That vote overtook the members' reports of their disks, so in the mode `sync` a step could commit without its sum
being logged. A lead now forgets all votes with its session, and counts only those of members that the leader has welcomed. The leader refuses a section's vote if it hears one of its ranks on another link.

**The simulator's floor of 51 runs over their budget of bad disks.** We suspected the section's vote, which took the count from 58 to 49. But those runs are a random
share of about 5.4%, which any change of timing draws anew. A third more of the runs may now exceed the budget.

**Longer rests between the checkpoints' passes.** They saved a few hundredths of a core, and made an upload of 48 groups slower than its test allows.

**Our guess that the votes were the cost.** With them gone, the same busy machine still showed 0.56 cores, nearly all of it in loops over all hosts that looked harmless in a small run.
