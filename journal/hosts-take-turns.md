# Hosts take turns to connect

2027-01-01

**Problem.** [At the real shape](the-real-shape.md), a launch could stay stuck for good, a commit took 48 to 79 ms to reach the last
host, and two shapes had not run. **The launch is much better but not cured, the latency is still missed, and ten times the groups
did not finish its launch.**

**Hardware.** Shared VMs, as before. "One VM" has 8 cores and holds everything. "21 VMs" has the three coordinators on that one, behind
a tunnel in user space that moves about 100,000 packets a second, and 1,382 stub hosts on each of 20 VMs of 3 cores. That is 2.4 to 3.2
times as many hosts for each core as in the earlier runs, and a thread tells its hosts one after the other. No run had TLS.

```sh
spareline-bench control-plane --no-faults --pools 6 --channels --steps 100 --compute-ms 1000 --checkpoint-every 0
spareline-bench control-plane --no-faults --listen 10.0.0.1:2900 --pools 60 --start-within 20 --dial-leader-only ...
```

With `--channels`, only relays and spares have sockets: the other hosts reach their relay inside its process, and answer their own pings.

## The launch

| Option | Verdict |
|---|---|
| Members stay with a relay for as long as it lives | They would stay with one that is cut off. And it does nothing for hosts that have no relay yet. |
| A temporary relay for each host without a slot | Every host would change its relay once more, and that goes through the coordinators. |
| At most 1,024 arrivals at a time, and a turn for each of the others | Built. **It deadlocked**, with 15,000 connections on each coordinator and no first step after 70 s. |
| **The same, but a turn belongs to a domain** | Chosen. It is in `connection_limit.rs`. |

The deadlock showed what we had missed. A host gets a slot only with the rest of its machine. If hosts get in at random, and half of them
fit, one machine in 256 is whole, so almost nobody leaves. The old limit on descriptors had the same flaw. A relay that had lost its
connection also had to compete with its own members for a place, so relays now skip the queue, and a quarter of the descriptors is theirs.

| 27,648 hosts | To the first commit |
|---|---|
| One VM with channels, all starting within 250 ms | 21 to 28 s, five times |
| The same, from the end of a pause of all coordinators for 8 s | The next commit came within 7 s, and nobody was blamed. |
| 21 VMs, starting within 50 s | 72 s |
| 21 VMs, starting within 20 s and dialling only the leader | 54 and 60 s |
| 21 VMs, all starting within 250 ms | **Not after 75 s**, when we ended it with 1,283 slots filled |

The two rows before the last had `net.ipv4.tcp_orphan_retries` set to 1. In the last row the tunnel was full and lost packets, so hosts timed out before they were told their turn, and dialled again. Turns
now come less often, and ever less often for a domain that finds no room, but that row has not been run since. A longer pause after
a timeout would probably cure it. It would also delay every small run after a partition, so it needs measuring first.

## A commit

Four changes make the leader's part cheaper.

- Votes are summed up group by group as they come. If all digests of a lane are equal, one stands for the rest.
- Each link gets only the digests of the ranks behind it: a quarter of them at the real shape. A relay does not trim them
  further, because the rest fits into about one packet. After any change of slots all digests are sent, since a host may have just
  lost the slot in which it voted.
- A heartbeat carries only the host's progress, unless something else has changed. We did not let relays sum up heartbeats. A host's phase and
  its count of collectives change all the time, and the detector compares them, so each relay would have had to become a detector.
- The leader's own heartbeat no longer causes a scan of all hosts.

Milliseconds from the last vote, as the median and then the p99 of 100 steps, or the worst of fewer:

| Where | Shape | Steps | The commit | The last relay | The last host | Leader's cores |
|---|---|---|---|---|---|--:|
| One VM, with sockets | 16 groups, before these changes | 25 of 1 s | 22, 48 | 32, 60 | 77, 104 | 0.26 |
| | 16 groups | 25 of 1 s | 15, 32 | 22, 36 | 57, 74 | 0.21 |
| 21 VMs | 48 groups | 100 of 1 s | 22, 87 | 53, 116 | 74, 149 | 0.45 |
| | 48 groups, and two checkpoints | 14 of 4 s | 17, 36 | 43, 118 | 70, 168 | 0.40 |
| One VM, with channels | 48 groups | 40 of 1 s | 46, 144 | 63, 160 | 101, 235 | 0.34 |
| | 48 groups, a relay on each machine | 100 of 1 s | 75, 171 | 130, 241 | 200, 374 | 0.79 |

The first two rows are one pair of runs. With channels, a thread has 4,600 hosts and falls behind at steps of 1 s: at 3 s the medians were
11, 20 and 56 ms. The hypervisor withheld up to 9% of the coordinators' VM in the next two. **At the real shape we
have not shown a gain**, because the hardware differs from the earlier runs'. One more run, with steps of 1.2 s, failed just after its first checkpoint:
that step took 0.55 s longer, and 1,662 hosts had not read its commit about 0.6 s later. Nobody was blamed, and we have not traced it.

**What is left.** In a profile on one VM, a commit's 11 ms were 4 for collecting the ranks' results from their sessions, 1 each for
their probation and for the stored sums, and 3 to 6 for Raft. The first is mostly cache misses, which we have since let overlap. Scans of
all hosts, and not heartbeats, now take most of the leader's time. They need state that is kept by group.

**A relay on each machine** ran, with `RunSpec::ranks_per_relay` changed to 8. It is much slower, so the earlier verdict stands. On 21 VMs its launch
filled the tunnel, and we ended it after 80 s.

**Ten times the groups** was tried on the 21 VMs, with channels and a start within 150 s. After a minute, 15,800 of 245,760 slots were filled, and the leader's
thread was already full: each entry of a launch makes it scan every slot. We ended it there, so there is no figure for a commit.

Groups of one host still have no relays. A relay would have to serve other groups, whose steps its death would then hold up.
