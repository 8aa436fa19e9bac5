# Rejoining in one round

2027-01-01

**The problem.** A review of e478ea6 found two costs in every return of a group on GPUs. A standby cannot apply sums
while it meets its group and compiles, and may lag only three steps. So after a resync and a rendezvous, all 512 ranks
had lost their state and resynced again. And the group was admitted before it had fetched the last sum, for which all
other groups then waited. Both copies went through host memory and TCP, while the RDMA network stood idle.

Nothing on this page has run on a GPU. The tests use a model of one.

## The design

1. The group meets and warms up without the state. No step waits for that, and it has nothing to lose.
2. The log says `BeginTransfer`. The communicator of the next generation starts in the background.
3. Once every receiver has it, a commit makes the transfer *due*. In that round each participant sends a share of the state
   and of the staged sum, after its exchange and before its vote.
4. The receivers take the digest. The commit admits them if it is the one that their lanes voted with.

**Where the copy goes.** Our first plan sent the state during the pass, where it would have cost nothing. But it would
need a place in [the order of launches](one-order-of-launch.md), and with one hardware queue a joiner that froze would stop
every group in mid-pass. Between the exchange and the vote a participant has launched everything else, and no update can
begin. So the copy needs no schedule and no snapshot, and a cancelled copy costs no pass and no exchange. The price is that
the others wait for it. For Kestrel we project 0.3 s (12.5 GB at 45 GB/s), where the review projected 2.2 s for one sum over TCP.

**Which communicator.** On the present one, an abort would end the round, and the joiner is no member. So the transfer uses the
next generation's, which that generation then keeps. A cancelled transfer uses up its generation's number, because some hosts may have aborted it.

**Who decides.** Only the leader has deadlines. A sender never gives up by itself, and nobody is blamed for a cancelled transfer.
A receiver that is at fault shows it afterwards, when it does not abort or does not resync.

## What the attack found

- **Garbage in the sum.** A digest covers the state, and not the sum that comes with it. We must assume that an aborted NCCL kernel
  can still deliver bytes. The exchange is safe from that because a host that aborted does not vote, but a sender that aborted a transfer
  does. The receiver held the right state, was admitted like any standby, and applied garbage. The next vote would have evicted it. Once the
  simulator had this fault, 9 of 1,200 seeds failed. A receiver now applies that sum only if the next generation has the transfer's
  number, which takes every sender's word. Otherwise it fetches the sum.
- **The quorum.** A transfer follows the exchange. At the quorum a stuck host is evicted only when another group can take over, and that
  group was waiting for the stuck exchange. It now resyncs in chunks when the step is long overdue.
- **Streams.** A group seeks in its stream from a resume point, which is part of the state. All groups would have waited for that seek.
  The first sender now hands over the point while the communicator starts.
- **Too few transfers.** At first 3,000 random seeds had 163 receivers. Half of the shapes had a cap on their links, and few faults fell into the one
  round. Seeds now restart a host and wait for its transfer before they strike.

After these changes 40,000 new seeds passed, in which 7,240 hosts got their state by a transfer. On the model of a GPU, with one hardware
queue, `make test-fakegpu-full` kills, pauses and hangs a receiver in mid-copy, hangs its GPU, and kills a sender, in each of five layouts. Its
first run failed once on an overloaded machine: a group was late in its first step after a return, and sat out one more. The test had demanded
an exact list of evictions, which asserts a speed. It now demands that no other group is evicted.

## Over Gloo it loses

We expected to use one way everywhere. `python benchmarks/capped_links/rejoin.py` kills three hosts in turn, in runs of four groups on
capped links. These figures are from one run each, on 32 cores that were heavily loaded with other work, so differences of
0.3 s mean nothing. *Chunks* is the old way, in which the group meets last.

| Gradient, link | Step | Way | Time to full strength, s | Stall of the others, s |
|---|--:|---|---|---|
| 16 MiB, 10 Gbit/s | 1.4 s | transfer | 3.8, 3.9, 3.7 | 0.21, 0.43, 0.18 |
| | | chunks | 2.3, 4.3, 3.5 | -0.04, 0.37, -0.16 |
| 32 MiB, 2 Gbit/s | 1.5 s | transfer | 5.2, 6.1, 5.2 | 0.83, 1.44, 0.93 |
| | | chunks | 2.6, 4.5, 4.2 | 0.10, 0.36, -0.10 |

Gloo uses the same links as the chunks do, and those travel during the pass. A transfer also needs a commit before its round. So
a trainer asks for one only on NCCL. What a CPU takes from this design is its order: the group meets first and resyncs in chunks
afterwards, so a slow rendezvous costs it no second resync either. In a later run of the second shape, with steps of 1.25 s, that order took
2.3, 3.4 and 3.3 s and stalled the others for 0.16, 0.22 and 0.06 s. We have not timed a sharded group, because the benchmark restarts no process.

## What still waits

NCCL connects each pair of a communicator inside the first launch that uses it. That blocks the caller and ends in a kernel, so a
background thread cannot do it without breaking the order of launches. The transfer's first collective connects all pairs, and the
participants wait for that, as they would in the generation's first exchange. Capturing that collective in a CUDA graph that is never
launched might connect without a kernel. We cannot try that without GPUs.
