# A group in one zone

**Problem.** The exchange adds up inside each zone first, and takes a group to be in one zone. But placement knew nothing above the failure domain.
It formed groups from whichever hosts had arrived, and borrowed the spare of any pod. Every collective of such a group then crosses an uplink, and all other groups wait for it.

| Option | Outcome |
|---|---|
| Teach each placement rule about zones | Not built. There are four rules, for the start, for borrowing, for repacking and for machine blocks, and each would need the same cases. |
| Never let a group span zones | Not built. A group can be larger than a zone, as when the zones are small switches, and the run would then never start. |
| **Solve the same problem for each pod, then for each site, then for the run** | Chosen. The four rules are unchanged, and see only one zone's spares and groups. |

**The start.** A zone begins a group only once it has the hosts for all of it. Otherwise a pod's spare racks begin a seventh group that only another pod can finish.
Groups span zones only after hosts have stopped arriving. We considered mixing as soon as there are hosts for every slot. But with 2% of spares and a random order of arrival, about half of the pods still lack a few hosts at that moment.
The price is that a run whose groups must span zones starts later by the wait for further hosts.

**A group that spans zones** keeps each segment in its domain. So a slot wants the zone of its segment's other hosts, and only then that of its group.

**Slurm.** The top switch is common to all nodes and the leaf is the failure domain, so only the switches between them are zones. A tree of two levels gives none, and such runs keep their order of addition.

We have not measured the gain, since it depends on the collectives inside a group. Property tests check that no group spans zones in any order of arrival, and that zones never cost a group.

## Borrowed ranks go home

When all eight processes of a domain died and were back three seconds later, their group stayed in four other domains for good.

| Option | Outcome |
|---|---|
| Wait for the domain's processes to restart | Built later, and only beside the next option, since it does nothing for a machine that is repaired hours later. |
| **Borrow at once, and gather the segment when one domain can hold it** | Chosen. It uses the hand-over of a cordon, so it redoes no step, and a group that builds its model together restarts once. |

A spare that has failed twice lately is not brought home, or a failing machine would come back after each restart. The two searches share their period, which is 3 s at 24,576 workers.

## Waiting for a domain

We had thought that the leader cannot tell a restart from a loss. It mostly can: a process that dies closes its connection, and a machine that loses power does not.
So if all processes of a segment have closed theirs, and the domain has too few spares, they keep their slots. The wait ends after the time of a restart, or once the group's absence has cost as much as the swap that would bring it home.
The eight processes that are back after three seconds now keep their slots, and nothing is borrowed. A domain whose launchers die too costs at most one swap more.

Our first version borrowed anyway, since it saw two of four connections closed and acted before the others had. A slot that needs a loan now waits two heartbeats in any case.

## Copies and the uplinks

- In a single site, a checkpoint's second copy went to any pod. It now stays in the pod of the first, in another domain. With several sites it must cross once.
- A returning host asked all groups in turn for its chunks and sums. It now asks the nearest zone that has a participant.
- The gradient log sends nothing between groups, since every host has the sum.
- The quick transfer still takes a part from every group. Nothing here is measured on a real network.

The simulator now has sites. With three, it cuts the power of each in turn, with its coordinator and its disks, at three points of a step. The others go on without a restore.
