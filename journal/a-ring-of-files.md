# A ring of files

2027-01-10

**The problem.** A commit waits for one sync of the gradient log. Each step had new files, so that sync also had to record their size and their blocks in the file system's journal.
Each block was copied once more on its way, blocks under 384 KiB waited for the end of the exchange, and on a GPU a thread looked for finished buckets only every 20 ms.

## The options

| Option | Verdict |
|---|---|
| One large file with a slot for each step | Rejected. The log grows until the next checkpoint, its stripes change size with each generation, and it must give space back on a tight disk. All of that would need an allocator, and listing, scrubbing and operators go by names. |
| **Rename a retired step's file, and write over it** | Chosen. The file system stays the allocator, and the rename is synced during the forward pass. |
| Fill new files with zeros while the disk is idle | Not built. It would help only until the second checkpoint, and costs a slow disk a further sync for each file. |
| Append blocks in the order in which they come | Rejected. A bucket that is sent again would make the file grow beyond the space that was granted. |
| Skip a block that is sent again with the same checksum, as before | Removed. Without a copy, the disk may have read other bytes than the checksum did. |

A block lies in its slot as far into a page as it lay in memory. So only its two ends are copied, and one `writev` takes a bucket's blocks. That costs a page for each block, or 1.6%.
A block whose floats all end in 16 zero bits is stored as bfloat16. The store finds that out by looking, so no setting can disagree with the data, and a float32 block fails the test in its first kilobyte.

## Why a stale place never passes for a good one

| Danger | What prevents it |
|---|---|
| A power cut leaves the new name on the old contents | The index is sealed with the file's name. |
| It leaves the new index, and some old blocks or a wrong early guess | The index has each block's final checksum. Only the file that was finished last can be in this state, so a start reads that one in full before it lists it. |
| The trainer reuses memory that a write still reads | The final version of a block holds the memory until its write has returned. An early version that is still queued gives way to it. |
| A place is reused before its step is retired | Only `Retire` makes spares. |
| A backup made of hard links shares the file | A spare with a second name is deleted, and not reused. |
| Spares take the room of a checkpoint | They count as used, and are all deleted unless the disk has its whole reserve. |

A unit test tries every mix of old and new pages. `experiments/power_cuts_on_ext4.py` shuts a real ext4 down under a noisy run, without its journal or cache being written. In 27 cuts no step was redone or changed. The last 15 were with [the coordinators' redo file](one-sync-for-a-commit.md) on that disk too.
That device has no volatile cache of its own, so only the unit test covers writes that overtake each other.

## Syncs before the end

A disk was synced early after every 8 MiB. On a disk whose sync takes as long as its bytes, a commit then waited for up to 8 MiB of its own file, behind a sync of as much. The limit is now half of what is left of the file, and at least 2 MiB.
We considered fitting a fixed and a per-byte cost to the latest syncs. But syncs of equal size say nothing about the two, and a wrong fit would make a disk with slow syncs fall behind.

## Figures

These are release builds on a machine of their own, in three turns. Its host was busy in the first and the last, so only the waits are telling, and not the whole steps. The weights were checked.

| The mean wait for the commit, in ms | Before | The ring | And more syncs at the end |
|---|--:|--:|--:|
| `short`, 66 steps with a save in every ten | 10.5, 6.2, 7.0 | 4.6, 4.2, 4.2 | |
| `slow-disk`, 8 steps, in which no file is reused yet | 187, 186, 184 | 204, 194, 206 | 105, 114, 104 |
| 48 simulated groups: the wait for the gradient log alone | 0.5, 0.5, 0.5 | 0.2, 0.2, 0.2 | |

So the ring made `slow-disk` 4 to 12% worse in this wait. It writes 1.6% more, and we have not found the rest. The last two cells of that row include the redo file.
Whole steps of `slow-disk` took 1.10, 1.06 and 1.14 times plain PyTorch's in the end, and 1.07, 1.07 and 1.06 before. That does not show the gain, but the later build ran beside three other jobs, and the earlier one beside two.
Side by side, the further syncs shortened the mean step by 63, 86 and 96 ms.

**Reuse itself gains little on this disk.** A last direct write of 1 MiB and its sync took 0.98, 1.05 and 1.16 ms in a new file, and 0.92, 0.86 and 1.07 in a reused one. So most of the gain in `short` must come from writing each bucket when it arrives.
We did not time a real drive, nor bfloat16.

## What is left

A worker with a GPU still pins three whole gradients, of which it fills only its stripes while no group is catching up. Compact blocks for the stripes could be mapped into a sparse whole one, with no change in the host.
But a returning group needs whole sums, so the other blocks would be pinned in the middle of a run, which takes the driver's lock for seconds. We had no real GPU to time that on. The wait for a GPU's copies has run only on the fake one.
