# Finding a dead path, whatever the size

2027-01-01

**The problem.** [The first probe](one-order-of-launch.md#finding-a-dead-path) had run among three or four hosts. It started a
communicator for each round of a tournament, so 48 groups needed up to 47 starts, four at a time. Two hosts had one path,
and nothing told its ends apart. Before the loop nothing was probed at all.

Everything here comes from the model of a GPU or from the simulator. No time is a GPU's.

## Many hosts

| Way | Why not, or why |
|---|---|
| One all-to-all, aborted at a deadline, to see which blocks have come | It would work on the model. But NCCL queues a channel's sends one behind another, so a dead path would hide sound ones. |
| All pairs at once, each on its own communicator | 47 communicators do not fit the memory that we keep free, and behind one hardware queue a stuck kernel blocks the rest. |
| Halving the hosts | Each half with the dead path costs a deadline, so 48 hosts cost six. |
| **Three rounds of pairs, and then a sweep on one communicator** | The pairs find a host that reaches nobody, or whose connect hangs. Those were the two reasons against one communicator. |

In the sweep a host waits only for its partner. A dead path stops its two ends, then those who meet them later, and soon
everybody. The earliest round in which a host stands still has the dead path, since both of its hosts have come that far.
A second communicator has started meanwhile and plays the remaining rounds, in case one end has another dead path. A probe thus
costs two deadlines, or three if its first pairs all fail.

```sh
FAKEGPU_QUEUES=1 FAKEGPU_RETRY_MS=30000 FAKEGPU_INIT_MS=2000 FAKEGPU_CONNECT_MS=20 \
  testing/fakegpu/run python python/tests/probe_script.py 48 path-46-47
```

That assumes 2 s for a start. Each figure is one run, on 32 cores with two to six runnable threads each, and without DNS lookups.

| Fault | Before | Now |
|---|--:|--:|
| One path among 8 hosts | 8.4 s | 6.8 s |
| One path among 48, in the last round | 41.2 s | 12.0 s |
| One path among 48, in round 35 | 34.8 s | 14.9 s |
| A NIC among 48 | 11.1 s | 12.1 s |

**The first run with 48 named dozens of healthy hosts**, and so did the old probe. Their stores' clients waited 5 to 10 s for the
DNS. A pair's deadline ran from when it was opened, if it had met by the time we looked, so a pair that met late had no time left to start. It now
runs from the meeting, and a pair that never meets is no evidence.

Inside a group, the pairs that share a process group go first, and the others are tried only if those all work. With tensor
parallelism of 8 and FSDP2 of 64, a rank has 70 such partners and not 511. We did not narrow that to the one collective that is stuck,
because waiting spreads until each rank stands in another. Nor does NCCL say which pairs its rings and trees use.

## Two hosts

An end needs a third host, which we call its witness. A test of a dead path blocks both GPUs for a deadline, so a host that trains cannot
be one. While a lane holds up the step, the other ranks of its groups are idle. A spare always is. Only the leader knows the spares,
so it names the witness, and prefers one on another machine, since NVLink needs no NIC. The rest stays between the two trainers.

We first thought to evict one group without blame, and to let its rendezvous show whether its NIC is dead. Half of the time that would
leave the run to the group that cannot train.

If both ends reach their witnesses, or there is none, one end is evicted as before. The other is tried only when the two groups exchange
again, so never while the first is out. The simulator's dead paths now stop exchanges too, and a test holds that.

## Before the loop

The rendezvous's watch now also covers a set-up that new processes run together. Three things had to differ.

- **No event is queried.** That would break a CUDA graph that the script captures there. The stream sets a flag in pinned memory instead.
- **A wrong guess restarts the group**, and the new processes would guess wrongly again. So the limit is 30 s and not 3, and it is
  doubled in a file.
- **The spare was gone when the probe ended.** The leader had taken the stuck ranks for slow starters, and set the spare to race
  the first of them. That healthy rank then lost its slot in all three tests. A spare cannot overtake a set-up that needs the group,
  so there is no such race now.

## A machine that loses power

It closes no connection, but its group's collective can break at once, and the rank that said so was blamed. We could have taken that
blame back later, as for a stuck group. But the log would still name a healthy host. So a failed trainer counts only once the other ranks have been
heard after it. That delays the eviction for a true failure by up to one and a half heartbeat intervals.

## A healthy group that missed a step

`test_fsdp2_under_the_same_faults` had once failed so, and its logs were lost. It passed 28 times at two to six runnable threads
for each core, seven of them with all its processes on two cores. Then we made a quarter of the reverse lookups in the DNS lose their answer, as
this machine's name server does under load. Two of four runs failed at that assertion.

- In one, the lane's communicator did not connect in four attempts, and the leader evicted the group that had given up. The stores no
  longer make these lookups.
- In the other, group 0 was so slow to meet that the run began without it. That is by design, so the test now counts from the first step
  that has both groups.

Either would explain the first failure, but we cannot prove which did.
