# Resyncs and restores are bound by fresh memory

2027-01-01

All figures are from 32-core virtual machines, with `spareline-bench resync` and `restore`.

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

**Where the time goes now.** The shares of 8 GB and their digest take about 3 s, which is as fast as a plain
copy; a profile shows the kernel's copying on both network threads. The rest is of two kinds.

- The joiner's memory comes in 1.5 s if the hypervisor has the pages at hand, and otherwise in up to 10 s.
  The plain copy that we compare with is subject to the same luck, so one run's share means little.
- Donors give only while they compute, 5 s of a 9 s step. A joiner that misses the end waits 4 s.

One joiner that had less than two thirds of its slice by then, we infer, rolled that forward and missed the next gap
too: it took 22 s. So on a link without a cap, a start is now dropped up to the size of two sums, the second
standing for the update. Our runs vary too much to show what that gains, and a later joiner still took 15 s.
Reading shares on two more threads gained nothing (2.3 and 2.4 GB/s without,
1.8 and 2.4 with; three donors, eight cores, no TLS), and was not kept. Giving during the exchange would cost
two donors far more than their 5%.

**Restores** had the same trouble, and [another](a-head-start.md). [The earlier benchmarks](earlier-benchmarks.md#restore) have the figures.
