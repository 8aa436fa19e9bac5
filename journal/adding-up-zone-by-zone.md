# Adding up zone by zone

**The problem.** In the ordered exchange every worker sent a block to the same rank of every other group. That is as many bytes as a ring moves, but nearly all of them leave the pod.
With eight pods of six groups, a pod sends 10.5 gradients for each rank, where a ring sends 1.96. Between two sites, a run had kept 41% of a plain loop that adds up within each site first.

**What was built.** The host's core computes an *allotment* from the round: who adds each range, in which order, and which disks take it. The exchange is a reduce-scatter and an all-gather with one stage for each level of zones.
A run without zones is the case of one stage, so there is one code path, and its bits are unchanged.

`benchmarks/capped_links/zones.py --turns 1 --steps 4`, three times on an idle machine with 32 cores: 16 groups in four pods, uplinks of 0.4 Gbit/s, 16 MiB, 1 s of compute, over Gloo. Every run's weights were checked.

| | A step in ms, by run | Gradients that a pod sends |
|---|---|--:|
| Plain DDP, whose ring visits the pods in turn | 1,362, 1,397, 1,425 | 1.97 |
| Spareline without zones | 4,646, 4,742, 4,287 | 6.31 |
| Spareline with zones | 1,337, 1,359, 1,262 | 1.61 |

The bytes include the headers of TCP and Ethernet. These links have no delay. On NCCL the stages have run only on the fake GPU, for their bits and not for their time.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a stage travels | One all-to-all of the whole lane, with no bytes for other zones. Ranks are sorted by zone, so each stage's blocks lie in rank order. | Sends and receives between pairs would need fewer connections. But the report is an all-to-all too, so no worker would have had fewer peers yet. |
| How much each zone adds between zones | Equal parts | Equal parts for each host. A zone with the share s of Z zones' hosts then sends 1 + (Z − 2)s gradients: 2.5 for a quarter of the hosts among eight zones. |
| A zone that has batches but no host, as under a constant batch | That level loses its stage, and each host adds in the nested order instead. The bits are the same, and the uplinks carry more until the zone is back. | Hosts that add for several zones, which needs several ranges for each host |
| Where the order is recorded | The run state has the zones from each step on. They change only when the lanes connect anew. | Groups numbered by zone at the start. Placement takes hosts as they arrive, and a job that is started again gets other machines. |
| The lane's ranks in a replay | The latest zones, while only the order of addition follows the step | The step's zones. The ranks would then change within a generation, and a communicator's name can be used only once. |
| One cut for the adders and the disks | Two cuts. The disks still take every k-th block of 256 KiB. | Storing each adder's own ranges. The files would depend on the trainer's buckets, which is a new format, to start each write half an exchange of one bucket earlier. |

The checks are those of one stage, repeated. Each path's checksums are compared exactly. A host that passes a block on takes the checksum of what it sends before that of what it has received, both from the same memory, so a flip in between shows in one of them.

## What is left

[Sparse stages](only-partners.md) have since dealt with the first two and the last of these.

- Each worker still connects to every other group, and each stage waits for empty messages from all of them. Between distant sites a bucket therefore waits for four crossings where it had two, and NCCL does not overlap the stages of different buckets.
- A large run without zones still has one stage.
- Placement ignores zones, and the Slurm script and the chart do not set them.
- With zones a CPU adds with PyTorch's operators, and not in the single pass that it has without them.
