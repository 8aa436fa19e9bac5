# A stream trains on the samples that it skips

Ids: 9c8-everyday-1. Found by the independent test of everyday scripts.

**How it showed.** A Hugging Face script validated on `data.take(8)` and trained on `data.skip(8)`. With two groups and two files, it trained on half of the validation set, and never on four other samples. The plain trainer under DDP did neither.

**Cause.** The plain trainer reads a stream in one process. Spareline split it by files, and each shard then skips its share of the number in its own files. `take` and `with_indices` count in the same way.

**Fix.** Such a dataset is not split. Every worker loads all batches and keeps every n-th. Each resume point notes that, so a stream that an earlier version has begun keeps its split, and the warm-up's facts stay as they were.

**Tests.** `test_samples_that_are_held_out_by_their_place_are_not_trained_on`, `test_a_stream_that_an_earlier_version_has_split_by_files_stays_so`.

**Cost.** Each worker reads and maps the whole stream, as the plain trainer's one reader does. `Stream(build)` avoids that. An earlier version's run that has stopped before its first resume point, in about 20 steps, changes its split.
