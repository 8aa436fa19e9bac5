# A check moves a host's own stream

Ids: DATA-1.

**How it showed.** With `concatenate_datasets` and one pause, 500 samples were never trained on, and the job exited 0. With a plain
`.map()`, the resume points were wrong, and a new host read the whole epoch again.

**Cause.** A host that checks or replays another group's batch opens a second reader. A streaming Hugging Face dataset is a chain of
iterables that hold the position, and `split_dataset_by_node` copies only the last of them. So both readers moved one position.

**Fix.** While Spareline opens or reads a loader, each such dataset copies its whole chain before it prepares an iteration
(`data/hugging_face.py`). That also covers a `build` function that splits a global dataset, even inside a generator. For all other
kinds of stream, the start now reads one shard in the middle of another, and refuses the stream if that changes a batch.

**Tests.** `test_a_check_leaves_a_hosts_own_hugging_face_stream_alone` and `test_shards_that_share_a_position_are_refused`.

**Cost.** The start opens the loader once more.

**Attack.** Two checks in the middle of a host's own stream changed neither its batches nor its resume point, with `shuffle`, `filter`, `skip` and
`take`, `repeat`, a weighted mixture, a concatenation of columns, a batched `map` and `with_format`. The original case passes.
