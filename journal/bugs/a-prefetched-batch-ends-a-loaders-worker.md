# A prefetched batch ends a loader's worker

Ids: 9c8-data-11. Found by the independent test of the data.

**How it showed.** One sample of batch 20 made the decoder segfault, in a `DataLoader` with two workers. Its group stayed at batch 18, and
healthy hosts were evicted for it in turn. Once, the sound batch 19 was skipped too.

**Cause.** The death of any worker raises in the present load. Each new try and each check prefetched the bad batch again.

**Fix.** A load that prefetches never raises. It starts new workers and loads its batch alone, and only that result counts. So do the
next loads, as many as the workers prefetch, so that the bad batch is met alone. The old workers end before the new ones are watched,
since more of them may die meanwhile.

**Test.** `test_a_crash_of_a_loaders_worker_counts_against_the_batch_that_it_prefetched`.

**Cost.** After a failed load, `num_workers` times `prefetch_factor` batches load without overlap.
