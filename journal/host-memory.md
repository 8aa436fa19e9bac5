# A host's memory

2027-01-01

**Problem.** A host may use its state, four gradients and 50 MB. Three gradients are spoken for: its
own, the staged sum, and the last sum, which followers may still want.

We sampled the resident size of each host in a drill with 4 groups of one host, 25 million
parameters, a kill, a zombie and two resyncs. The state is 300 MB and a gradient 100 MB, so the
budget is 750 MB. (`spareline drill` prints the peak. Linux, glibc, a 32-core Xeon VM.)

| Version | Peak |
|---|---|
| No checkpoints | 619 MB |
| A checkpoint every 10 steps | 882 MB |
| Second copies and uploads streamed through the disk | 753 MB |
| One heap for all threads | 722 MB |

We had suspected the joiner's backlog of sums. It was not that: joiners were the smallest hosts. A
shard is 1/G of the state, which for few groups is about a gradient, and a host held up to three at
once: its own snapshot, another's on the way in, and one on the way to the store.

The rest was the allocator. glibc gives freed memory back eagerly, so each step's blocks would fault
in again. Raising `M_TOP_PAD` prevents that, but every thread then keeps its own high-water mark,
including the 8 MiB parts of an upload. The simulated host uses one heap instead. PyTorch has too
many threads for that, and keeps the pad (`host/src/allocator.rs`).

**A host's own snapshot** was still whole in memory until it was on disk, and with fewer than three
groups that alone broke the budget. It now [streams to the disk](what-a-save-costs.md). And a frame that
was half sent to a frozen peer kept the whole gradient alive of which it was a block. A frame that has
stalled for 50 ms now gets a copy of its block.

| Peak, in MB | Before (`c5bfb10`) | After (`68b35e2`) | After, with writes slowed to 50 MB/s |
|---|---|---|---|
| One group and a spare | 817 | 671 | 817 |
| Two groups | 776 | 630 | 752 |
| Four groups, two of which freeze in an exchange | 895 | 643 | 761 |

**The bound.** With S hosts of a lane saving, a share is 3/S gradients. Saves keep to the budget on any
disk if S is three or more. With two, the page cache must take a third of the share by the time of the
exchange; a lone host must get rid of a third before its snapshot ends. If it cannot, the host exceeds the
budget by up to half a gradient, or by one, so that no commit waits for a disk.

**What remains.** A follower or a joiner that freezes keeps alive the sums or shares that it had asked
for, until its connection breaks. The budget is that of the simulated host. PyTorch's own memory comes on
top, and the page cache is not counted.
