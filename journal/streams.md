# Seeking in a stream

2027-01-01

**The problem.** Large runs read streams, and we refused them. A group's batch must be found by a host that
has never read that group's data: a spare, a host that changes group, or one that computes an absent group's
batch in a replay. That must take bounded time after six weeks, with 24,576 ranks whose loaders' states have
kilobytes to megabytes.

**The rule.** Batch n of a group is the n-th batch of its shard, and the step log already counts n. So no new
state decides which samples are trained on. A loader's saved state is only a shortcut to batch n. If it is lost,
stale or wrong, that costs time.

## Where the loaders' states live

| Option | Verdict |
|---|---|
| Nowhere: read the epoch again | Built, and kept as the fallback. Its time grows with the epoch. |
| In `state`, under the digest | Not built. A resumed loader need not describe a position by the same bytes, as when its state has a seed drawn at the start. A replay would then miss the logged digest and halt the run. |
| In the coordinators' log | Not built. 24,576 states of a megabyte are 24 GB for each round of them. |
| Files in the durable store | Not built. A spare would depend on the store, which may be absent, and the files would need their own retention. |
| A slot for each group in every gradient | Not built. 48 slots travel in every step, and the layout depends on the number of groups, which a host does not know at its warm-up pass. |
| **One slot in the gradient, used in turns; kept with the state, outside its digest** | Built. It needs no new message, and resyncs and checkpoints carry it. Each point has its own CRC. |

Seeking in 400 JSON files of 1,000 rows with `datasets` 5.2, in batches of 8. The 32-core machine was busy with
other work, so read the trend and not the times (`python experiments/stream_seek.py`):

| Steps so far | Reading the epoch again | From a resume point of 350 bytes |
|---|---|---|
| 400 | 0.28 s | 0.06 s |
| 4,000 | 1.2 s | 0.04 s |
| 40,000 | 9.8 s | 0.06 s |

A projection, not run: at 48 groups a group has a turn every 48 steps, and a rank of a 400B model on 512 ranks can
send 1.5 MB in it. A seek then reads at most about 110 batches, and each host holds up to 48 complete points and 48
that are arriving.

## A loader's state cannot simply be trusted

Hugging Face's shuffle buffer is not in its `state_dict`. A resume after 5,000 rows, with a buffer of 1,000, lost
628 rows. So each point has a checksum of the next batches, and a seek that does not reproduce them reads the
epoch again.

**A wrong guess.** We expected the same check, made once at the start, to find that buffer and warn early. It
passed: a resume after 8 rows loses nothing. That made us distrust the check at a seek too. Four batches say nothing
about the fifth worker, nor about a rare source in a mixture. So the check covers one batch from each worker, and
the loader's objects are searched for that buffer by its class. `BlockShuffle` is the replacement that resumes
exactly. Another library's incomplete state can still pass the check, as it would pass in plain PyTorch.

## Splitting

A script builds its loader before its host has a group, so the general interface is a function of the shard. We
split two kinds of loader ourselves, because most scripts have one of them. Taking every n-th batch of a plain
iterable is wrong if the dataset already splits itself by rank, so the ranks of a group compare their first batches.

All shards get the same global seeds. With different ones, `random.shuffle(files)` followed by
`files[index::count]` would silently overlap.

## The end of a stream

When one shard ends, we could finish, go on without that group, or split what is left anew. Going on changes the
batch size and ends below the quorum, and only the loader knows what is left. So the run finishes, by the same path as
[`run.stop()`](stopping-early.md), and each host logs what it had left.

`pytest python/tests/test_streams.py` has the faults: kills, a change of group, 40 steps of absence, and a blackout
after which two groups replay the batches of three.
