# A run from the store passes over samples

Ids: trainers-d1 and trainers-d5, and samples-d1 to samples-d4 under Attack. The fix of [titan-3](a-run-from-the-store-repeats-the-samples.md) had left it.

**How it showed.** With another data-parallel size or batch size, a run from the store did not train on the batches that absent groups had left, nor on the samples up to its own next whole step. Nothing said so.

**Cause.** It could only begin at a batch's number, and took the first one after the furthest shard.

**Fix.** The state keeps how far each earlier shard had come (`Redealing`), and `BatchId.indices` gives the unused samples first, as a resize does. The numbers, and so the seeds, still begin after the earlier run's.
A function that does not call `indices` cannot be dealt anew, and [is refused](scripts-that-choose-their-own-samples.md).

**Tests.** `test_the_batches_that_absent_groups_had_left_come_first_in_another_shape` and the test after it. `test_a_dataset_goes_on_with_another_batch_size` expected that samples 10 and 11 are passed over, and now demands them.

**Cost.** The state and each `BatchId` have a number for each shard of each earlier shape.

**A resized run (trainers-d5).** Its manifest had only the first batch after all used ones, so what it had not yet made up for waited for the next epoch, without a warning.
The manifest now also says how many batches each group used between the resizes (`used_batches`), and each of those spans becomes a `Redealing`. A manifest without the field is read as before.
If that run itself began with uneven shards, they keep their distance, as they do in the same shape. The tests are `test_a_run_from_the_store_of_a_resized_run_loses_no_sample`, which was the expected failure, and
`test_a_resized_run_whose_shards_began_unevenly_leaves_its_unused_samples`.

**Attack.** A second reader found and mended four holes, each with a test in `test_from_store.py`.

- A function with a fixed global batch asks `indices` for a size that follows the shape. In another shape it repeated or passed over samples silently. Its size is now asked for in both shapes (samples-d1).
- The documents' recipe for steps that share a batch, `replace(batch_id, batch=batch_id.batch // 2)`, asked for a position before the run's first, and failed in another shape. Such a function now goes by the numbers alone (samples-d2).
- That recipe was also [refused as one that samples by the step](a-run-from-the-store-repeats-the-samples.md), because its first two batches are equal. It is now asked for the batch that the run has reached, too (samples-d3).
- With a larger batch size the numbers went back, so the run had seeds that the earlier one had used (samples-d4).

600 random chains of up to five runs, with absences, resizes, other ranks and other batch sizes, were compared with a plain list of unused positions. No sample was repeated or lost, and all ranks had the same `Redealing`s.
With three of them over 8,192 shards each, a `BatchId` pickles to 30 kB, and 32 indices take about a millisecond.
With real processes, a shuffled loader with a worker went through three runs: three groups with a kill and a resize to two, then two groups of two ranks with a blackout and a kill, then one group, each with another batch size.
Together they had each of the first 3,898 positions exactly once, and so three whole epochs.
The changed test is as strict as before: it still demands exact batches, and five batches of two had used only the samples 0 to 9.

Another reader attacked samples-d1 to samples-d4 and trainers-d5 with 1,500 random chains of up to four runs, without processes. They had absences, up to two resizes in a run, other ranks and batch sizes, a fixed global batch, and steps that share a batch.
A plain list of free positions stood for the leader, whose own count was only read. Each chain was refused, or repeated no sample and no seed and lost none. Shards that began unevenly keep their distance, as said above. Two holes were found by reading, and each has a test.

- The recipe of samples-d2 went on in another shape, but passed over samples, with a warning. It is now dealt anew in whole batches (samples-e6).
- A function that asks `indices` for its whole group's batch and divides that among the ranks passed for one that takes its own shard's. After an uneven run its samples were dealt in the wrong units, silently. It now counts as dealing by hand (samples-e7).

A further reader read those two fixes and ran their tests. A function with turns that are irregular or longer than 16 steps, or whose turns change with the shape, counts as dealing by hand, and so is refused where it may lose a sample.
