# An export that writes each byte once

2027-01-08

**Problem.** A safetensors header comes first, but is known only when the last shard has been read. So an export filled a scratch file and copied it, from one thread, and a second tool split it.
For 400 billion parameters that is 1.6 TB three times, in float32.

| Option | Verdict |
|---|---|
| Read all shards' headers first | Not built. A shard is verified only as a whole, and a host serves only whole ones. |
| Build each file in memory | Not built. One file's tensors may come from all ranks, so memory would grow with the model. |
| **Leave 1 MiB for the header, and pad it with spaces** | Chosen. A file is copied only if it is small, if its header is larger, or if a tensor would not be aligned. |

Up to four shards are read while one is written, and its tensors are written by several threads. `--dtype` converts only trained parameters, since an expert bias or a count of steps must not be rounded.

**Speed.** One shard of 1.6 GB in the page cache, a development build, and a machine with a load of 45 on 32 cores. Two runs of each:

| | Seconds | Of the disk's speed |
|---|--:|--:|
| `dd` with `conv=fsync` | 3.3, 2.2 | |
| One file | 3.5, 3.4 | 93%, 65% |
| Files of 0.2 GB | 2.7, 2.1 | 123%, 106% |
| The same in bfloat16 | 2.1, 2.0 | 78%, 55%, for half the bytes |

With one shard no read overlapped a write, and memory was that shard's size. Many shards, and narrow column pieces, which take one write for each row, were not timed.
