# Loading a checkpoint before it is chosen

2027-01-01

**Problem.** A restore took two passes, one after the other. Holders read every shard back, so that the
leader could be [sure of its choice](choosing-a-restore.md); then hosts read them again to load them. Of
8.3 s, 4.1 s came after the choice. It stayed near 1 GB/s even with the files in memory.

**Options.**

| Design | Verdict |
|---|---|
| Choose first and check while loading | It gives up the sure choice. Not built. |
| Map the files, and install from the mapping | A truncated file or a failing disk would kill the host with SIGBUS. Not built. |
| Install a shard in small parts as it is read | Our first plan. But PyTorch rebuilds an optimizer's state from a whole shard, so only the simulated worker would have gained. Not built. |
| Load the likely checkpoint while it is being checked | Won. |

**The head start.** After a blackout, hosts have nothing in memory to lose. While the leader waits to be
sure, it tells them where the shards of the checkpoint in question are, and they fetch and install those.
That is no state: it is never reported, it ends with the first share of a live copy, and it counts only if
the log then names that very checkpoint. The checksums and the digest are checked as before. A wrong
guess costs some reading. Hosts that still have a state keep it, and load after the choice.

**One reading.** A load hashes the same bytes as the keeper's first check, so it takes the disk over and its
verdict stands for both. Three parts are in flight, and the trainer installs one shard while the next is read.

`spareline-bench restore --slice-mb 4000`, on eight cores of a busy Xeon VM whose disk gave 1.3 to 1.5 GB/s:

| | From the disk | From `--dir /dev/shm` |
|---|---|---|
| Two passes | 959 MB/s | 1,007 MB/s |
| With the head start | 1,298 MB/s | 1,703 MB/s |
| And one reading, past the page cache | 1,194 and 1,325 MB/s | 2,106 MB/s |

**What went wrong on the way.** With two hosts nobody else wants a shard, so reading past the cache costs
nothing. With `--hosts 4 --slice-mb 2000` it made the disk give each shard twice, and fetched shards were
hashed only after they had arrived. Mending the second gave 813 to 877 MB/s for 618 to 795, and the
first then 940 to 984.

**What remains.** On an idle EPYC VM the restore became 2.8 times as fast, and still got only 39 to 45% of
a disk that gives over 4 GB/s. There direct reads give only 2.2 to 2.5 GB/s, which is about the rate of the
restore up to its choice; we have not tried the cache on that machine. But even from memory we saw no more
than 2.1 GB/s for two hosts: each has three threads to fault in, fill and hash a shard, and one to install it.

A keeper also checks its *older* checkpoint before it reports, which the benchmark, with one checkpoint, does
not show. With two groups that is a second slice to read; with 48, a twenty-fourth of one. Reporting shards
that nobody has read would avoid it, and we chose not to.
