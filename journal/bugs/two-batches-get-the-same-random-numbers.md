# Two batches get the same random numbers

Ids: DATA-26.

**How it showed.** A batch function that drew its samples from PyTorch's global generator gave 82 exact copies among 800,000 batches.

**Cause.** PyTorch's generator for CPUs and NumPy's global one use 32 bits of a seed, and the seeds were hashes.

**Fix.** The low 32 bits are now a keyed permutation of the batch's position in the run, so none of the first 2^32 batches share them.
The same holds for `StreamShard.seed`, and for the batches of one epoch of a stream. Setting the generators' whole state would not have
helped a script that seeds its own generator with `batch_id.seed`. The run's state says which seeds it has. One that was begun before
keeps the old ones, so it still replays, and so does the warm-up batch.

**Tests.** `test_no_two_batches_or_shards_get_the_same_random_numbers`, and `test_the_order_is_fixed_for_good` for both kinds of seed.
`a_run_of_the_first_release_keeps_the_seeds_that_its_replays_need` covers an older run.

**Cost.** A new run has other random numbers than an older one with the same `--seed`. A run that was begun before keeps its
collisions.
