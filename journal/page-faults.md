# Resyncs and restores are bound by fresh memory

All figures are from one 32-core virtual machine, with `spareline-bench resync` and `restore`.

**Problem.** An 8 GB slice took 36 and 49 s to resync. We suspected the window of shares, or the
checksums. A sample of the joiner's progress every half second showed otherwise: it stood at 30% for
three steps, dropped to nothing, and then fetched the whole slice in about 3 s.

Its first update ran over the part of the slice that it had never touched, and faulted in every page.
That took longer than the backlog of sums allows, so it gave up and began again, now with its memory in
place.

**Huge pages lost.** An allocator that asks for them on large blocks was the obvious cure. With it,
resyncs of 3 GB went from 319–841 MB/s to 188–340 MB/s. A loop that fills 4 GiB explained it: ordinary pages
come at 1.6–2.0 GB/s, and huge ones at 5.2 GB/s if they were freed a moment ago, but otherwise at 0.46 GB/s.
This machine reports free huge pages back to its hypervisor. Bare metal would likely gain; we took the
allocator out, because we could not show that.

**What won.**

- The simulated trainer takes its pages when it allocates them, on three threads, as an accelerator
  has its memory from the start. No joiner gave up after that: 17 to 25 s.
- The next sample showed joiners standing at 1% for a whole step. They had got a few shares during an
  exchange, and now fetched a sum of 2.7 GB to roll those forward. A joiner whose start is smaller than
  a sum now drops it and begins at the new step. It does so once, or a slow one would never finish.
  That gave 10 to 13 s, of which 3 to 6 s come after the first share.

**Restores** read each shard three times: when a keeper starts, when the leader has the holders verify, and
to load it. A keeper now lets its first reading stand for as long as that reading took, and hashes a shard
while it reads it. Taking the pages early also moves the faults beside the first reading. Loading cannot
overlap that reading, since the leader chooses a checkpoint only from shards that are known to be sound.

`docs/BENCHMARKS.md` has the figures after these changes, and what still stands between them and the link.
