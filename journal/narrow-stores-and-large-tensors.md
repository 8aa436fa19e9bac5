# Narrow stores, wide stores and one large tensor

Three limits on checkpoints were fixed times that ignored the bytes behind them.

## A narrow store never got a checkpoint

16 shards of 18 MB over 60 Mbit/s need 39 s. At bbd3c4f0, 1,128 MB had been sent after 150 s, and nothing was durable. The bucket's client
gave each request 30 s in all. Every part in flight shares the link, so all of them timed out together, and began again.

| Option | Verdict |
|---|---|
| Time out on silence | Taken for all requests but a shard's upload. The client's read timeout runs from the start of a request to its first answer, so for an upload it is a total after all. |
| Report each transfer's progress to the leader | Not built. The client tells only of whole parts, and 128 parts of 8 MiB over 60 Mbit/s take 143 s each. So a deadline that grows is needed anyway. |
| Halve the transfers after a timeout | Not built. One hung request would halve a wide store's rate too. |
| Leave an upload to the leader's deadline for its job, which doubles | Taken. There is then one limit, and it adapts. |

That deadline had two defects of its own, which we found only by reading. Any quick transfer took the doublings back, also a copy between two hosts, of which each save
has many. And the last shards of a checkpoint have the link to themselves, so they are quick too, and the next checkpoint timed out again.
The store and the hosts' links now have a count each, and a transfer that has needed its extra time keeps it for an hour.
At first an upload used only the store's count. A test with slow links on the hosts then missed its 600 s, since it had to learn the same thing twice. It now takes the larger.

It costs this: the first checkpoint on a narrow store still wastes the tries that time out, which is 180 s where it needs 160. `store_mbit` avoids that, and the warning now says so.
An upload that hangs after its job has reached the store is given up after 60 s or more, and not after 30.

## A wide store

At 50 GB/s, parts of 8 MiB are 6,000 writes a second, where S3 documents 3,500 for one prefix. A shard of 730 MB now has parts of 22 MiB, which makes 2,200.
Two parts in flight are then a sixteenth of the shard. This is arithmetic: no store of that width has been tried.

## One large tensor made a second save

A chunk is whole tensors, so one of 0.9 GB beside a small model makes one shard far larger than the rest. The leader gave each shard three times the median time and 2 s,
blamed the healthy writer, and saved again. It does not know a shard's size before that is written, but it knows how many parameters the written ones of that rank leave.
So the limit grows by a second for each 50 MiB by which the largest shard, known or estimated, exceeds the median. With even shards it stays as it was.
Taking the sizes from the last checkpoint would have missed the first save.

A large *buffer* has no parameters, so its shard gets the extra time only once it is written, for its copy.

## Against the server's own rate

`benchmarks/store.py --size-mb 2000`, with MinIO and four hosts on eight cores and in memory, bbd3c4f0 and fa7fec6f in turns. MB/s, ours / rclone's:

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| Up | 910 / 797 | 1203 / 654 | 1038 / 863 | 1225 / 914 | 1380 / 981 | 1457 / 1112 |
| Down | 872 / 2032 | 497 / 1051 | 622 / 1401 | 653 / 1392 | 877 / 1942 | 882 / 1927 |

The new version hashes a download as it arrives, and has eight parts in flight. We expected a clear gain, and got two points of rclone's rate: loopback has no latency to hide.
Our time runs from the hosts' start to the leader's decision, and a host writes a shard to its disk only once it has all of it. We have not split those 2.3 s.
