# Shards disagree on a later shuffle

Ids: 9c8-data-14. Found by the independent test of the data.

**How it showed.** Five of a second corpus's 16 files were trained twice, and five never.

**Cause.** Each read was seeded by the shard's count of batches, and the shards reached the shuffle at different counts.

**Fix.** Each generator is seeded by the number of reads that have drawn from it. Resume points have those counts. A stream that draws in every read, or only in its first, keeps its batches.

**Tests.** `test_shards_agree_on_a_shuffle_that_they_reach_at_different_times`, `test_an_epoch_that_an_earlier_version_began_keeps_its_random_numbers`.

**Cost.** Two looks at each generator in each read. A shard that gets no file of a corpus makes two shuffles in one read, and then still disagrees.

**Not taken.** Carrying the generators' states would add 10 kB to each resume point, and change the batches of every stream that draws.
