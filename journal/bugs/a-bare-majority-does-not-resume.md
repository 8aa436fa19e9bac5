# A bare majority of the coordinators does not resume

Ids: promises-10. It stays open, because no safe fix exists.

**How it showed.** Two of three coordinators were killed, and one came back on its intact disk. Nothing committed until the third was back.

**Cause.** A restarted coordinator [votes only if](../counting-disks.md) the absent coordinators and the disks that may be bad are together fewer than a majority.

**Why no rule can do better.** Call the coordinators A, B and C, and compare two histories.

1. B and C are killed. B comes back on its own disk.
2. B and C are cut off from A and from all hosts. They elect a leader and commit an operator's `hold`, which is confirmed. B's disk is then set back to the moment of the cut,
   and B restarts where A and the hosts reach it. C stays cut off.

The second history has one old disk, which is tolerated. A, B, every host and the store have the same contents in both, and get the same messages: a connection that is reset
says nothing about the process behind it, since a firewall can reset one too. So any rule that resumes in the first history resumes in the second, and trains on through a
confirmed hold. If the cut leaves a quorum of hosts with B and C, it commits steps twice. With five coordinators, C stands for two of them and A for the other two.

**What we considered.**

- *Hosts as witnesses.* They know of steps, but the hold reached none of them. [The first gate](../rejoin-gate.md) did this, and lost commits.
- *Confirming a command only once the hosts or the store have it.* That makes them a fourth replica without a coordinator's rules. A run need not have a store, and a stopped run has no hosts.
- *A counter outside the disk, such as the machine's boot ID or a file's inode.* A folder that is restored in place keeps both.

A second reader found no gap in the two histories. They rest on two premises: one old disk is tolerated, and a majority of the coordinators alone may confirm a command.
Without the second, a stopped run would take no command while one coordinator is down.

**Remedy.** Run five coordinators, which get through one that is down and one that restarts. With three, [replace the dead one](../../docs/RUNBOOK.md#a-gated-majority), which declares its disk to be the bad one.

**Tests.** The case `promises/a-majority-does-not-resume` is expected to fail. `a_majority_with_old_disks_waits_until_the_newer_disk_is_back` plays a history of the second kind.
