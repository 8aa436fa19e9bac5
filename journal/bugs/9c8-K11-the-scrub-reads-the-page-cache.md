# The scrub of a disk reads the page cache

Ids: 9c8-K11. It was a known issue.

**How it showed.** By reading: a shard that rots on the disk counts as a copy for as long as the cache has its pages.

**Cause.** Shards are written through the cache, and the scrub read them through it too.

**Fix.** The scrub uses direct I/O, also for small files. A file system without it still uses the cache.

**Tests.** `a_scrub_passes_the_cache_even_for_a_small_file`. No test damages a disk beneath its cache.

**Cost.** Each shard is read from the disk every ten minutes, at up to 32 MB/s.

**What stays.** A change of slot can still bring both copies of a shard into one rank until a third is made. Such a checkpoint is not durable meanwhile, and [no save or stop confirms it](9c8-record-3-a-save-and-a-stop-confirm-one-copy.md).
