# A hung disk gets the sum of every retry

Ids: sums-d2, sums-d3, stops-e3. The first two came with [stalls2-d3](a-disk-that-is-behind-is-left-with-a-stripe.md).

**How it showed.** In the simulator, every disk for sums had hung for ten steps. Two groups then erred grossly for 600 s, and the retries queued 112 sums on one disk, against none before that fix (sums-d2).
With such disks and four groups of two, a crash cost a step of 22 s, and the return one of 43 s, against 4 s before (sums-d3). With three groups of one, a drain cost a step of 43 s, and nothing before.

**Cause.** A disk that is behind takes one more file in the first round of each generation. When that round is redone, the writer forgets the file, so the next generation takes another.
But its blocks stay in the disk's queue, which has no bound, so each retry holds one more stripe in memory. The commit also waits for each such file anew, and the check of a return has two.
By reading, a disk that begins to hang during the retries had the same growth before. The memory was not measured on a real host.

**Fix.** A disk gets no extra file once it has let a commit's whole wait pass without finishing anything. A slow disk does finish files, so it still gets its stripe.

**Tests.** `a_disk_that_hangs_does_not_get_the_sum_of_every_retry` and `a_return_costs_under_30_s_on_disks_that_have_long_hung`, which were the expected failures.

**Cost.** A disk that needs longer than that wait for one file counts as hung. No commit waited for such a disk to the end before.

**Attack.** The reader who found the bug proposed this rule. Another read it, and found no way for a disk that keeps up to count as hung beyond one round, because each finished file and each first queued one restart the clock.

It missed a disk that first hangs during the retries of one step, because the writer forgets the file of a redone round (stops-e3). By reading, the copies that a host keeps for another lane grew in the same way.
The store now drops the queued blocks of a file as soon as it is told to remove that file, whatever its thread is doing. `a_disk_that_hangs_keeps_no_block_of_a_removed_file_in_memory` shows that on the real store.
The simulator's disk still works through such a file, so it is slower than the real one.
A second reader read that queue, and found nothing: the host has forgotten a file that it removes and awaits no answer about it, reads stay queued, and no file is finished without a block.
A third read it too, with the same outcome.
