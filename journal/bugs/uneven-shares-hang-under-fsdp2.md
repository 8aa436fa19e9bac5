# Shares with different numbers of batches hang under FSDP2

Id: 9c8-K49. The independent test of the promises, from the known issues, showed it.

**How it showed.** The manual's `batches[index::count]` of 9 batches on four ranks stopped the run at its first evaluation.

**Cause.** The rank with a batch more waited in FSDP2's all-gather for a rank that had returned.

**Fix.** In `parallel/uneven.py` the ranks announce each all-gather by a small all-reduce. A rank that has finished takes part in those that are announced, until all have finished. That covers empty shares and other sharded models, such as a teacher.

**Test.** `test_uneven_shares.py`.

**Cost.** An all-reduce of 32 bytes and a wait for the device before each all-gather of an evaluation. It was not timed. Ranks that exchange activations, as under expert parallelism, still need equal numbers.

**Rejected, by reading.** Gathering the whole model for the evaluation needs memory that a large one lacks. Running the script's function or its last batch again repeats side effects, and an empty share has no batch.
