# One copy of the gradient log before the commit

**The problem.** A commit needs one copy of each stripe, but both hosts of a pair wrote their whole stripe at the same time. Where the disk is the limit, the commit waited for twice the bytes that it needed.

**What was built.** A stripe of 2 MiB or more is cut into its even and its odd blocks. Each host of the pair writes another half first. A half is an ordinary stripe, so the files, the log and a replay are unchanged.

The table has the median wait for the commit, in three alternating runs of each version on an idle machine. Four groups had 32 MiB, steps of 1.25 s and a last backward pass of 208 ms.
A preloaded library paced each host's writes, so no real drive was timed. The weights were checked.

| The disk stands for | Before, in ms | With halves | Worst commit with halves |
|---|---|---|--:|
| One of 2 GB/s for eight GPUs, at 48 × 512 | 476, 470, 459 | 128, 130, 142 | 155 |
| One of 3.5 GB/s | 200, 209, 202 | 36, 34, 35 | 49 |
| A drive for each GPU, of which one takes 250 ms for a sync | 6.6, 7.0, 6.6 | 6.3, 7.0, 8.0 | 9 |

The floor of the first row is 117 ms. The price is twice as many files, syncs and reports. That cost was not timed for the leader of a large run, nor under `"sync"`.

## The options

| Option | Verdict |
|---|---|
| Only one host of a pair writes before the commit | Rejected. It writes as many bytes as before, and nobody covers its slow disk. |
| One file for each host, with a report when its first half is synced | Rejected. A power cut would leave committed steps in unfinished files, which listing, checking and scrubbing would all have to learn. |
| The second half is written only after the first is synced | Rejected. Beside a slow disk, the commit would wait for all of its mate's second half: 23 ms for 81 MB at 3.5 GB/s, by arithmetic. |
| The disk's thread sorts all of its tasks by urgency | Rejected. Creating, writing, removing and retiring a file rely on their order. |
| All tasks stay in order, and early blocks of the second half wait in their file for an idle moment | Chosen. Such a block may never be written, and never replaces another, so nothing depends on it. |
| Halves only in the default mode | Rejected. The leader takes the steps of one generation to have the same stripes, and the mode can differ between them. |

## One checksum for each block

Once the sum was whole, the disk's thread hashed every block again, to find those whose bucket had been sent twice. A prototype that skipped this saved 19 of 23 ms on a stripe of 163 MB. The version that was built has not been timed.

A flag from the trainer that no bucket was sent twice is not enough. On a GPU, the watchdog can show a new round the ranges that an aborted round has left behind.
So the host notes which bytes it was shown, and the trainer shows it the final version of every byte before it answers. Only a block whose bytes were each shown exactly once is taken as final.
Counting the bytes is not enough either, since one part of a block may come twice and another before the block was wanted.

## The third copy

The keeper was the group's next rank, which for seven ranks of eight is on the sender's own machine. It is now the rank half way round the group, so a stripe outlasts the loss of both machines of its pair.
Dropping that copy would save wear, but a durable step must outlast the loss of a rank. All third copies now cross the hosts' own network, after the commit: about 0.5 GB for each machine and step at 48 × 512, by arithmetic.

## Other shapes, with all changes together

Commit d185eaf5 took turns with 32029722 on a machine of its own, three shapes at a time, with `steps.py --noisy --steps 10`.

| Against plain PyTorch, in three runs | 32029722 | d185eaf5 |
|---|---|---|
| `slow-disk` | 1.136, 1.087, 1.131 | 1.076, 1.103, 1.065 |
| `link-bound` | 1.076, 1.094, 1.112 | 1.083, 1.087, 1.079 |
| `launch-bound` | 1.00, 0.93, 1.40 | 1.07, 0.72, 0.84 |

Spareline's own step in `slow-disk` fell from 2,606 to 2,645 ms to 2,533 to 2,578. The other two shapes did not change beyond their noise.
