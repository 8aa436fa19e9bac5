# The real shape: 48 groups of 512

2027-01-01

**Problem.** The control plane had run only with groups of 64, without checkpoints, on one machine. The reference cluster has
27,648 hosts on 3,456 machines: groups of 512, eight hosts to a machine, and eight spares in each domain of 72. We aimed for
25 ms at p99 from the last vote to the last host told, a leader under one core, and one fault for a machine or a domain.
**The latency was missed, and ten times the groups was not reached.** [A later entry](hosts-take-turns.md) goes on from here.

**Hardware.** Shared VMs (AMD EPYC, Linux 7.3), joined by tunnels in user space with round trips of about 1 ms. Three real
coordinators shared a VM of 8 cores, whose tunnel moves about 100,000 packets a second. The hosts ran the real decisions over
real sockets, without TLS, with a stub for the trainer and the disk: 576 on each of 48 VMs of 3 cores, or 288 on each of 96 VMs
of 2 cores. Clocks were compared at every step, to within 1 to 3 ms. The hypervisor withheld between 0 and 30% of the
coordinators' VM, which moved the figures more than any change of ours.

```sh
spareline-bench control-plane --listen 10.0.0.1:2900 --pools 192 --start-within 70    # --no-faults for steps alone
spareline-bench stub-pool 10.0.0.1:2900                                               # on the others, one for each core
```

## A commit

Milliseconds from the last vote, as the median and the worst. So few steps give no true p99. Checkpoints came every ten steps.
To try another size of relay, change `RunSpec::ranks_per_relay`.

| Ranks for each relay | Changes | Steps | Withheld | The commit | The last relay | The last host | Leader's cores |
|---|---|---|--:|---|---|---|--:|
| 512 | None | 12 of 2 s | 0% | 12, 34 | 24, 39 | 54, 74 | 0.48 |
| 64 | 1 | 16 of 2 s | 4% | 59, 148 | 86, 172 | 108, 189 | 0.84 |
| 512 | 1, 2 | 11 of 4 s | 5% | 41, 208 | 75, 222 | 98, 245 | 0.81 |
| 128 | 1, 2 | 11 of 4 s | 25% | 65, 78 | 82, 103 | 98, 136 | 0.84 |
| 128 | 1 to 4 | 20 of 5 s | 10 to 20% | 37, 62 | 57, 88 | 79, 176 | 0.67 |
| 128 | 1 to 4 | 6 of 5 s | 0% | 12, 28 | 33, 43 | 48, 62 | 0.53 |
| 128 | 1 to 4, fewer stored sums | 16 of 4 s | 0% | 22, 40 | 42, 70 | 66, 107 | 0.26 |

1. Hosts that wait to be admitted are quieter (below), and the leader does not repeat an assignment that a host has. At a
   failover those would be 250 MB, by arithmetic.
2. A relay holds the news of a stored sum or a shard like a heartbeat. Before, each left within a millisecond, so nearly alone.
3. The leader scans all hosts every 150 ms and not every 70. Scans were about half of its time.
4. The last vote no longer waits while the leader reads the heartbeats behind it, which could take 50 ms.

**Which relays.** A relay for each group needed 23 to 30 ms to pass a commit on, and one for 128 ranks 15 to 25. But the leader's
own part grew from 12 to 20 ms on a quiet VM, because a commit carries every rank's digest: 5 kB, or a megabyte for 192 relays.
So **we have not shown that a commit got faster**. We chose the square root of the slots, because a relay shares its process with a trainer, and now
reads a quarter as many heartbeats. **We decided against a relay on each machine.** Its 3,072 relays would send the leader about 43,000 batches a
second, and 15 MB would leave it at each commit. Its one run, before these changes, never finished its launch, so that verdict
is arithmetic. Two levels were not built. They would need chains of relays, and would not shrink the 5 kB that each host reads.

**What is left.** Each of the three stages takes 12 to 25 ms. The leader goes over all 24,576 votes several times after the last one; it could
do that group by group as they come. Each host needs only its own rank's digest.

## The launch

With all hosts starting at once, nothing had happened after 100 s. A host that hears no leader told all three coordinators so
every 400 ms, which is 200,000 messages a second from hosts that only had to wait. A host that was never welcomed now doubles
that pause, says how long its complaint stands, and withdraws it. Refused connections back off too. A start within 20 s then
drained from 35,000 connections to under 2,000 in 95 s, when we ended it.

That is no cure. Starts within 45 to 80 s reached the first commit 7 to 12 s after the last machine, six times. A seventh, while
30% of the VM was withheld, stayed stuck: the leader fell behind its relays, their members dialled the coordinators, and those
attempts kept it behind.

## Faults

A relay's loss of power got 36 healthy hosts blamed in a run of 6 groups of 192, because they fell silent with it. And the
relay's seven neighbours, dead too, kept their slots three times as long as others, in case they were only cut off. One rule
now serves both: a host is excused if its relay is silent *and on another machine*.

At the full shape, with each fault just before the votes of a step of 4 s:

| Fault | To the next commit | New generations | Groups out | For how many steps | Healthy hosts blamed |
|---|--:|--:|--:|--:|--:|
| A machine loses power | 1.7 s | 1 | 1 | 2 | 0 |
| A relay's machine loses power | 1.4 s | 1 | 1 | 2 | 0 |
| A relay's machine is killed | 0.4 s | 1 | 1 | 2 | 0 |
| A domain loses power | 1.3 s | 1 | 1 | 2 | 0 |
| A domain is killed | 0.5 s | 1 | 1 | 2 | 0 |
| The leader is killed | 1.1 s | | 0 | | 0 |

**In the run before that one, the benchmark measured itself.** A standby fetches each sum from its whole lane. With 288 standbys on one VM, those were
27,000 connections through one tunnel, so healthy hosts fell silent, a group stayed out for up to seven steps, and three hosts
were blamed. With faults, the stub's sum now has one block, which only two hosts of a lane store.

**Ten times the groups** is 276,480 hosts, and was not run: at the rate above its launch takes ten minutes. By proportion the
leader would need three to five cores in its one thread, since it reads every host's heartbeat. Relays would have to sum those up.

## PyTorch on 47 machines

A GPT of 3.3 million parameters on CPUs and Gloo, in 10 groups of 8 under FSDP2, with TLS. Two hosts ran on each of 44 VMs of
3 cores, started by `spareline launch`, so a group spanned four machines. Each coordinator had a VM. Plain PyTorch was HSDP on 40 of
those VMs. The script is `experiments/separate_machines/train.py`. The runs above were going on at the same time.

| In the order run | Steps | Median step | Groups' batches a second |
|---|--:|--:|--:|
| Plain | 30 | 3.14 s | 3.18 |
| Spareline, before the faults | 51 | 2.48 s | 3.94 |
| Spareline, through five faults in 222 s | 65 | 2.58 s | 2.77 |
| Plain | 22 | 2.73 s | 3.49 |

This does not show that Spareline is faster: it swapped five slow machines for spares in six minutes, and plain PyTorch waited for
its slowest. A machine's loss of power and a partition of two machines left no gap over 3.5 s, and their groups were back in 10 s. Cutting
off the coordinators for 10 s cost a gap of 12 s, and the leader's loss of power none. With all machines off for 8 s the gap was
41 s, with one restore. `spareline audit` passed; it compares the hosts' digests, and cannot replay PyTorch.

One blame was wrong. When a machine lost power and came back, its mate's collective broke before its heartbeats were overdue,
so the mate was blamed. The right machine was replaced.

## Simulated hosts on 147 machines

48 groups of 4 with 16 spares ran on 144 VMs, with TLS and steps of 1 s. Each coordinator had a VM of one core. Such a run once
[filled the leader's machine](separate-machines.md), so relays now start above 128 slots and not 1,024. Over 15 s, the leader's VM was
62% busy without them and 40% with them, while another 14 and 20% were withheld. The median step was 1.17 and 1.14 s. Drills keep the old
threshold, since [one machine gains nothing](baseline.md).

With relays, a machine's loss of power cost a gap of 1.8 s between commits, and a partition of six machines 2.0 s. Cutting off the
coordinators for 7 s cost 7.9 s, and 6 s without power on all machines 15.7 s. No healthy host was evicted, all 48 groups came back, and the
65 steps passed `spareline audit`, which compared every digest with a replay. The records had no list of faults, so the checks that need one were skipped.
