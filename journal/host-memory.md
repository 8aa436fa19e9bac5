# A host's memory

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

**What remains.** A host's own snapshot is whole in memory until it is on disk, so that the next
update never waits for a disk. With fewer than three groups in the lane, that alone exceeds the
budget during a save. So can a save that coincides with a frozen peer, whose connection keeps one
old gradient alive for some seconds.
