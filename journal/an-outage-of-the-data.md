# An outage of the data

2027-01-08

**Problem.** While the data's bucket or file system was away, a run of two groups skipped two sound batches and halted after 94 s. With `EIO` it skipped its whole budget of 20, and halted after 717 s.
A step that failed everywhere was skipped after `step_retry_s`, whatever the error. A sharded model's processes died as well, because the stand-in for a failed batch was loaded from the same source.

| Option | Verdict |
|---|---|
| Add `ESTALE`, `ConnectionError` and others to the errors of a disk | Not built. Each client library has its own classes, and `FileNotFoundError` is a missing sample as often as a missing mount. |
| The leader takes it for an outage if all groups fail | Not built. A lone group has no others, two bad samples in one step would pause the run for ever, and workers that have read ahead hide the outage from some groups. |
| The host loads a batch that it has loaded before | Not built. A cache has exactly those. |
| The host waits by itself, in its loader | Not built. A broken mount on one machine would stall the run, and a stop would have to interrupt the wait. |
| **The host tries batches further on, and the leader retries without end if those fail too** | Chosen. The leader's part is one kind of retry, and another group's check still finds a broken mount. |

- **The batch is tried last.** Otherwise an outage that ends between the two loads looks like a bad sample. A load that hangs ends just so, because the other batch waits for the source too.
- **Up to four rounds.** A source that fails every second request passes them once in 256 times, and a second machine must then fail too.
- **The distance is drawn anew for each try**, from 1 to 256 batches, and never beyond the last step. With a fixed one, a few bad batches in a row or the end of a list would pause the run for ever.
- **The time of an outage does not count** towards `step_retry_s` for the trouble that follows it.

**What it cannot tell.** A loader that fails on every batch from some point on, by a bug or because its data has ended, now pauses the run and pages, where it used to halt it.
A stream can only try the beginning of another shard, so a local cache of that makes an outage look like a bad sample, which halts the run and skips nothing.

A bad sample now costs up to eight more loads on its own host, and one that never loads takes `load_batch_s` twice.

If the source returns between a group's try and another's check, that group is evicted once for a failed pass, as after any passing error. It keeps its batch.

**A mistake.** At first only the loads themselves counted as loading. But a `DataLoader` takes 5 s to give up a stuck worker, once the exception that holds it is dropped.
That looked like a hung pass, so every checker of a batch that never loads was evicted, and the batch was never skipped.

    pytest python/tests/test_outages.py

## A second look

- **A lone group never skipped six bad batches in a row.** Two tries in five hit another bad batch and looked like an outage, and each of those set the clock of `step_retry_s` back. An outage now only stops that clock.
- **A stream halted at once** if a cache had the other shard's beginning, or if only some shards' servers were away. A stream can skip nothing, so a wrong guess costs no data either way. Its errors of a connection or a disk are now waited out.
  To wait for every error would need no classes, but a job with one corrupt sample would then never end.
- **An HTTP 503 from behind a cache still halted a stream.** The host now reads on in the other shard, for two seconds or until a little past its own position, so that any exception that strikes there too is an outage.
  A lone group has no other shard, and a large cache outlasts two seconds. So the statuses 408, 429, 500 and 502 to 504 count as a failed connection does. A loader's worker keeps only an exception's type and text, so there only the first rule helps.

With real processes, these held: a stream's dead mount on one machine, an outage for two groups of four, and a kill during an outage, with and without a spare.
