# One order of launch

2027-01-01

**The problem.** A review of e478ea6 ran it on a model of CUDA and NCCL. A Python thread launched the
lane's collectives whenever it woke, while the loop launched FSDP2's. With one hardware queue, two groups
of two deadlocked after 10 steps. A dead RDMA path was never blamed on anyone, because heartbeats and pings
use TCP: the run made no commit for 78 s. A communicator that needed 5 s to connect was thrown away.

Everything on this page comes from that model. Nothing has run on a GPU, and no time here is a GPU's.

## What must be agreed, and by whom

Take the worst device, which runs its launches strictly one after another. Suppose that all groups run the
same program, and that rank r of every group launches bucket b after the same number of its group's own
collectives. Then the lane's collective is, to each group, one more local operation at a fixed place, and a
program that was free of deadlock stays so.

So **only the hosts of one lane have to agree**. The ranks of a group need not, which matters for a
pipeline, whose stages launch different collectives and have different buckets. A lane already ends each
step with a report. That now carries, for each bucket, the count of collectives at which the host had it
ready, and the largest count is the bucket's place in the next step. The proxy process group tells the
exchange before each of the group's launches. A bucket whose place has come leaves then, ready or not. If it
was not ready, its hash differs after the pass and it is sent again, like any other wrong guess.

Groups may differ in how many collectives they launch, as when one accumulates over more passes. If all
ranks of a group launch the same sequence, places are still totally ordered, so there is no cycle. For a
pipeline whose schedule differs between groups we have no such argument. A deadlock there ends as a
stuck host does, below: it costs a redone round.

**Whether a step overlaps** needed no new field in the log. It does if the step before it committed in the
same generation. Every participant voted for that step, so each has its report and the same schedule. The
first round of a generation may be announced in the middle of a pass, at another point on each host, so it
launches nothing until the pass is over. By then its communicator may connect, and a group that has just
returned may fetch its last sum, without holding up anybody's pass.

One local fact nearly slipped in: the thread that hears of rounds might not have seen the new one when the
first hook fires. So a pass begins by waiting for its round.

## Gloo keeps a thread

Waiting for Gloo blocks the caller, and the ordered exchange waits between its two all-to-alls. From a hook
that would stop the backward pass for every slow peer, and put the copying and adding on the loop's thread.
Polling from the hooks would leave the links idle whenever hooks are far apart, as under FSDP2. So on a CPU
one thread plays the stream: the hooks queue the same calls in the same order, and it runs them. Gloo has no
kernels that could block each other, so there places are ignored and first rounds overlap too, as before.
Each slice's first all-to-all starts before the previous slice is added, so a bucket has no barrier.

## Blame when nobody finishes

The detector compares a group with those that have finished. Behind one hardware queue, a stuck host stops
every pass, so none does. We weighed three ways out.

| Way | Why not, or why |
|---|---|
| Blame the host that has reached the fewest of the lane's collectives | Waiting spreads along lanes and groups in turn, so the leader would need the whole graph of waits. |
| Each host aborts its lane after a time of its own | The late host then launches into a dead communicator, waits out its own limit, and is evicted for that. |
| **The leader redoes the round** | All abort together. The new round is a first round, so it does not overlap, the healthy groups finish, and the existing rules find the one that does not. |

An abort leaves garbage only in the staging buffer, because the loop's `grad` is only ever read. So a redo
costs no healthy group its gradient. It also frees a script that sits in its own `.item()`.

A host learns from events whether its device is inside one of the lane's collectives, and reports that it
waits for peers. Such a host is never late, and its clock restarts when it is freed. Without that, a group
whose streams happened to share no queue would finish, and the groups that were held up would be evicted.

The same queue hides a slow GPU, because every pass then takes as long as the slowest. The time inside the
lane's collectives is no measure of that, since with separate queues a pass goes on beside them. So two
events on the loop's own stream surround each launch, and the vote excuses the time between them.

## Finding a dead path

Our first idea was a tournament on the lane's own communicator, with an event after each pair. It fails
twice. A stuck kernel blocks all later ones, so a dead NIC shows as one broken pair, and the leader would
evict the healthy end half of the time. And a host whose connect hangs keeps that communicator from starting
at all. So each pair gets a communicator of its own, four of which start at once, and the hosts share each
round's results over Gloo. Connecting over Gloo doubles as the vote that everybody is stuck. The probe stops
as soon as one host has two broken paths. Only the hosts with the most report theirs, because the leader
acts on the first complaint that it hears.

With two groups there is one path and two ends. One is evicted, and if that was the wrong one, the leader's
memory of broken links finds the other when the group returns.

Only a communicator that has never worked is probed, so a path that dies costs one redo first. Connecting
and probing count as progress until their own deadlines, which double after a probe that finds nothing.

## A wrong turn

At first a round and its reduction referred to each other. The old communicator was then freed by the
garbage collector, at times in a data loader that had just forked. Gloo's destructor joined threads that
the child did not have, and the loader aborted. The tests of bad batches found it.

## What it cost

- The first step of each generation does not overlap on a GPU. A fault has two such steps.
- NCCL connects to a peer at the first collective. A thread used to launch one in advance, which broke the
  order. So the step in which a group returns now waits for those connections.

## Which waits for a connect can be avoided

A communicator's start launches nothing, so it runs in the background. Its connections are made later, inside the
first call that needs them. That call blocks until the peers make theirs, and ends by launching a kernel
(NCCL's `group.cc`). We looked for a way to have the connections without the kernel.

| Way | Why not |
|---|---|
| A first collective on another thread | Its kernel lands at another place in each host's order. |
| A first collective at an agreed place | The same wait, a step earlier. |
| `ncclGroupSimulateEnd` | It skips exactly these connections. |
| `NCCL_RUNTIME_CONNECT=0` | It connects rings and trees at the start, but no pairs. It should help the backend's own all-reduce, and is the user's to set. |
| Capturing the call in a CUDA graph that is never replayed | It may work, but the model has no graphs to test it with. |

So a change of participants costs one such wait. But the logs of the fault tests showed generations that no fault
explained: a sampled check begins two, and each return of a group can bring a sample. Those now keep the communicator.
A sample follows every host's vote, and nobody exchanges during its checks, so no collective can have been
interrupted. The hosts could have voted on that in their store. The leader knows it already, so the round names
the generation whose communicator it uses. The step still does not overlap, like any first round.

## Every fault between groups, in every layout

`make test-fakegpu-full` strikes three groups with each fault in turn, in five layouts, with one hardware queue
and with eight. The longest stall is that of a connect that hangs, because it takes another fault to need one.
On a machine with nine runnable threads for each core, steps took up to 7 s, and one such stall took 31.2 s:
14 s until the leader redid the round, 10 s for the connect, 4 s for the probe, and a heartbeat timeout of 3 s.
The connect now gets 8 s, the upper end of what we expect of 48 ranks. A deadline that is too short costs a probe,
and then doubles. Before that, the hosts went on reporting progress until the deadline of their last pair, although the probe
had ended, which cost another 4 s.

## A hundred faults

Three groups of two went through 80 kills, 10 dead paths and 10 hangs, once with one hardware queue and once with
eight. Neither run deadlocked. On a host that survived them all, the least of each count over faults 11 to 30 and over the
last 20 was the same for streams (7), threads (45), files (62), communicators (3) and device memory. Events went from
149 to 163 and from 155 to 183. Pinned memory rose by 3.3% and by 0.06%. The test had forbidden any rise, which was
wrong, because PyTorch caches that memory: it took one more block for a sum at step 262, and none in the next 1,000 steps.
