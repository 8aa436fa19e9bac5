# A damaged log must not open as an older one

2027-01-01

## The problem

A review flipped single bits in the `log.redb` of killed coordinators, and 97 of 240 files opened
without a word, one write older. Our own test had allowed that: it asked only that a damaged log
reads as *some* earlier state.

The cause is redb's crash recovery. A file has two commit slots. If the newer one fails its
checksums, redb takes that for a write that a crash interrupted, and opens the older one. It cannot
know that the write had finished, and that the coordinator had acknowledged it to the leader.

## The options

1. **One-phase commit with the integrity check on open**, as we had it.
2. **redb's two-phase commit.** It syncs the data, then flips a flag and syncs again. A newer slot
   that fails its checksums is then an error.
3. **Commit twice.** A one-phase commit, then an empty one. Both slots then hold the same log.

`experiments/log_damage` writes 20 entries, flips each bit of the header and a bit in every 17th
byte in use, one at a time, and opens the file. The times are of 2,000 writes, with the designs
taking turns, on a busy 32-core virtual machine. Compare them only with each other.

    cd experiments/log_damage && cargo run --release -- /var/tmp

| The file of a killed process | Write, median | p99 | Opens whole | Reported | Opens as another log |
|---|---|---|---|---|---|
| One-phase | 294 µs | 589 µs | 1,400 | 411 | **1,051** |
| Two-phase | 458 µs | 807 µs | 1,399 | 1,462 | **1** |
| Twice | 482 µs | 962 µs | 2,411 | 428 | **0** |

The integrity check changed none of these counts, because redb checks every page after a crash
anyway. We keep it for files that were closed cleanly. With it, none of those opened as another log
under any of the three designs.

## The choice

We commit twice. I had expected two-phase commit to settle the matter, but one flip gets past it.
By redb's source, the bit that says which slot is current has no checksum, and after a two-phase
commit redb believes it without looking at the other slot. Committing twice costs about the same,
has no such bit, and survives 1,000 more of the flips without losing the disk.

The price is a second sync for each write, 0.19 ms here. Leader and followers sync in parallel, so
a step pays it once. On a network file system it is as slow as a sync is there.

A log that is reported is renamed to `log.redb.damaged`, with a number if that name is taken. The
coordinator then starts with an empty disk, which the gate counts as known to be bad.

Putting the empty commit off [was tried, and taken back](a-short-commit.md). Both commits now follow the answer, [behind a redo file](one-sync-for-a-commit.md).
