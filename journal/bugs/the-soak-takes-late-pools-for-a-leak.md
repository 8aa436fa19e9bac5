# The soak takes pools that fill late for a leak

Ids: known-36.

**How it showed.** In `make test-fakegpu-soak` with tensor or pipeline parallelism, a survivor had a few more files and threads after faults 81 to 100 than after faults 11 to 30. That was still so after [two caches](two-caches-grow-through-faults.md) had been made to shrink.

**Cause.** The test was wrong. We ran the soak with tensor parallelism again, and listed each thread and each file of the survivor after every step. The old measure found four more files, 92 against 88. This is all that varied:

| What | What it did | Its bound |
|---|---|---|
| The store's thread | It started in fault 22, since a host has none until it first uses the store. Its runtime has four files. | 4 threads, 4 files |
| The pool of disk threads | It had one, three from fault 14 on, and later one or two. | 3 threads |
| The thread that copies snapshots | It started in fault 8. | 1 thread |
| Connections with hosts of other groups | There were between 5 and 20, with no trend. The least was 7 both early and late. | Each ends with its peer. |

Without those, the survivor had 56 threads after each of the 100 faults, and 80 files after 98 of them. Once it had 81. Once it had 78, while a client of its own store was being made anew.

**Fix.** The test counts those apart. Each pool must stay within its limit. The late connections must not exceed the most that there were early, and one whose peer has closed it counts as a file.
All other threads and files must not grow at all, in any layout, where the expected failure excused three files and two threads. It compares the third least of 20 notes and no longer the least, which that one dip would have spoiled.

**Tests.** The soak with plain data parallelism and eight queues passed with this measure, though still by the least of 20. For the one with tensor parallelism we computed it from the lists.
In a small trial, a connection that was kept after its peer had been killed counted as a file.

**The resident memory** rose by 5%, or 50 MB, and steadily. That is no leak either. The bytes in use rose by about 1 MB in the first 600 steps and then stayed, but for one table that doubled once and has the size of Python's interned strings.
We walked the heaps of the two arenas that grew. They had 213,000 free blocks of 176 bytes, each beside one of 32 bytes that glibc had not merged with it. It merges those only once an arena's top is used up, and hosts pad that with 64 MiB.
A loop in C that shrinks and frees a block leaves such pairs too. With that pad its memory rose to 65 MB, and stayed there. So each such arena costs up to 64 MiB. We have not run a host for long enough to see it stop.

**Cost.** None.

**Attack.** A second reader read the new measure, and tried it on made-up counts, but ran no soak. A leak of one thread or file in every ten faults failed it in all of 1,000 trials, and so did one in every twenty.
The limits of the pools are those in the code, so a leak of such threads fails too. It is stricter for tensor and pipeline parallelism, and as strict otherwise, with one exception: a few connections that are kept
without need pass while their peers live, and while the count stays within the early peak. The soak kills those peers in turn, so a steady leak does not pass.
