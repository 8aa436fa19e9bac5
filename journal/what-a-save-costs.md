# What a save costs

2027-01-01

**Problem.** With two groups and 1 GiB a host, a save every ten steps seemed to cost 5.5% of the goodput,
and to hold up an update by as much as 138 ms. Nearly every step was slower, also long after a checkpoint
was complete, so we looked for something that never stops: the scrub, or the allocator. A save could also
take a host past its memory bound.

Figures are from `spareline-bench save --compute-ms 600`. *Idle* is a virtual machine with 32 AMD EPYC cores
that ran nothing else. *Shared* is 8 reserved cores of a Xeon one, whose other 24 were overloaded.

## Most of it was the benchmark

It compared one run with saves against one without. But two runs *without* saves took 1,217 and 1,126 ms
a step on the idle machine, 8% apart, and the old code, measured twice more, cost 2.7% and **minus** 5.1%.
What gave it away was a run whose steps were already slow before its first save. An update and an exchange
run at the speed of memory, and on these machines that drifts from minute to minute.

The holdup was no better. It was the extra time from a commit to its update, and an update takes anything
from 150 to 350 ms by itself.

So the benchmark now alternates its runs and prints each. It also compares the steps beside a save with
the other steps of the same run. That cancels the drift, but would miss a cost that never stops, so both
figures are printed. And a host notes when its snapshot ends, which gives the holdup directly.

## The rest was fresh memory

Measured so, the old code (`c6f19c7`) was either harmless or far worse than we thought:

| Idle machine | The snapshot ends | Cost, within the run |
|---|---|---|
| As the first run after it started | up to 961 ms *after* the next commit | 5.0% |
| After five minutes of other runs | 549 ms before it | 0.5% |

Each snapshot was one new allocation of 512 MiB. A virtual machine's memory is slow when it is first
touched, and again once the guest has handed it back ([page faults](page-faults.md)). We infer that this
is the difference between the rows; we could profile only the shared machine. There, with `perf` and `strace`:

- The disk threads spent 58% of their time clearing new pages for the page cache.
- Unmapping a snapshot took 54 to 88 ms.
- A shard's sync took up to 0.5 s, but no sync of the Raft log on the same disk took over 16 ms.
- The scrub was too small to see.

## A snapshot in blocks

A trainer now writes its share into a `Sink`, 256 KiB at a time, and takes the digest of each block while
that is in the processor's cache. For a save, the blocks go to a disk thread at once, and are freed when they
are written. They are the size of a gradient's blocks, and a snapshot is taken just when the last exchange
has freed a gradient's worth of those. So the simulated host mostly reuses memory that it has.

That left a choice of how to write, and we built both. Shards can go through the page cache, or past it with
`O_DIRECT` (`3b1564f`). The profile pointed to the second.

| | The old code | Direct | Cached |
|---|---|---|---|
| Idle: cost within the run | 5.0%, 0.5% | −1.1% | 0.1%, 1.5% |
| Idle: longest holdup | 961 ms, 0 | 0 | 0, 0 |
| Shared: cost within the run | | −0.2%, 1.9% | 0.7%, 0.7% |
| Shared: a checkpoint is complete after | 4.5 s | 3.0, 2.9 s | 2.1, 2.5 s |
| Drills: worst checkpoint age, in steps | 6 to 11 | 9 to 19 | 5 to 7 |
| Drills: a host's peak with 1 group, in MB | 817 | 773 to 804 | 671, 739 |
| with 2 groups | 776 | 681 to 711 | 624, 630 |
| with 4, of which two freeze | 895 | 762 to 779 | 643, 654 |

The drills have 25 million parameters, so the bound is 750 MB, with 400 ms of computation and a save every
third step. The three ran at once, on one disk and on the overloaded cores.

**The cache won.** We could not tell the two apart by goodput. But a direct write makes the snapshot's blocks
wait for the disk itself, and the second copy and the upload must then read the disk too. Direct writes do
spare the processor: in those drills, where cores were short, their goodput was usually higher, though with
fewer saves. Only a restore reads directly.

**What is left.** The step beside a snapshot is some 60 ms longer after its update, when the disks are syncing. To look
once more for a cost that never stops, we ran `scenarios/big-saves.toml` with two groups and 600 ms, with and without
saves *at the same time*, so that both drifted alike. With saves a step took 1,154, 1,158 and 1,120 ms; without, 1,157,
1,177 and 1,123. So the saving process does not slow itself. What it takes from the whole machine, such as memory
bandwidth, would slow both, and that test cannot see it.

## When the disk is too slow

A bounded queue would make the next update wait for the disk, and refusing the save would starve a run with
slow disks of checkpoints. So memory gives way, and last:

1. A snapshot stays within one gradient of the disk, for the first half of the step's computation.
2. Then it copies the rest regardless.
3. If it finds the room taken by an older save, that one is dropped. The leader asks for a newer save only
   when the last is torn or overdue. Before, snapshots could pile up behind a stuck disk.

[A host's memory](host-memory.md) has the bound that follows.

## PyTorch

Python now only points at a share's tensors, and the copy and its digest are one pass without the GIL. On the
shared machine, with 1 GiB of state on the CPU and one run each:

```sh
OMP_NUM_THREADS=1 spareline-bench save --saves 3 --pairs 1 -- \
    python examples/gpt.py --width 768 --layers 12 --context 8 --batch-size 4
```

| | `c6f19c7` | `68b35e2` |
|---|---|---|
| A snapshot ends before the next commit by at least | 132 ms | 569 ms |
| A checkpoint is complete after | 4.6 s | 2.7 s |
| The slowest of the ten steps after a save, against their mean | 1,882 against 1,442 ms | 1,595 against 1,386 ms |

Goodput and peak memory differed more between equal runs than between the versions. From a GPU, a share is
still copied whole into host memory first.
