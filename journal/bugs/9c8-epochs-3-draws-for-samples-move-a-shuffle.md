# Draws for some samples move a later shuffle

Id: 9c8-epochs-3. Found by the independent test of epochs. Open.

**How it showed.** A stream shuffled its files before each round, and cropped only long documents at random. From the second round on, some files were trained twice and others never.

**Cause.** A read is seeded by the number of earlier reads that have drawn, and the shards had drawn in different numbers of them. Plain PyTorch disagrees here too, even with one seed on all ranks.

**Why no rule was found.** A generator cannot tell a draw that all shards share from one for a shard's own sample. Each rule that was thought through repairs one script and breaks another.

| A draw's seed follows from | Fails for |
|---|---|
| The number of reads | Shards that reach a shuffle at different times (9c8-data-14) |
| The number of reads that have drawn, as now | This case, and a shard that makes two shuffles in one read since it gets no file of a corpus |
| All earlier draws, as in plain PyTorch | This case, and shards that draw different amounts in each read |
| The number of shuffles of that length, with `shuffle` and `randperm` patched | A sample's own shuffle of the same length, and a script that seeds the generator itself |

**Remedy.** Shuffle with a generator of your own, seeded by `shard.run_seed` and `shard.epoch`.
