# The seeds that were left

2027-01-01

**Problem.** After [two million seeds](two-million-seeds-and-the-mutants.md), about one in 200,000 still failed. We built the
simulator at the commits where they did, and read each trace. Every new rule below has a test that fails without it.

| Seeds | What happened | Now |
|---|---|---|
| 3100115175, 3106001820, 3113085885 | Ranks that update together waited one pass for each other. One rank's state always came later, behind checkpoint traffic, so all started over without end. | The wait doubles with each miss, by 5 s at most. |
| 9307834 | A replay's requests for a sum timed out behind copies of shards. It dropped the late answers and asked again, which filled the link further. The leader's wait ran out, and the run halted. | A late block counts, and the wait starts again whenever the host has got further. |
| 3110102631 | A new leader had not heard the host with the only copy. No other host had a state, so it assumed a blackout and restored. But they were resyncing from that host. | A host that has had a chunk from a peer rules out a blackout. |
| 9200136 | A healthy host could not reach two bad ones. One of those had been evicted, but its link still counted, so the healthy host lost every comparison with the other. | A link does not count against a host if its other end was evicted with more. In a tie, the ends take turns. |
| 8204489 | A rewind found the wait for the store used up. | It had been fixed already, and passes with that fix alone. |

The seeds 9307834 and 9200136 pass at their own commit with their fixes added.

## What went wrong on the way

**The longer wait first made things twenty times worse.** We drew only clusters whose update needs the group and whose links are
narrow, by drawing shapes again until one fitted. Of 6,000 such seeds, 2 failed before the change. With it, 7 of 1,000 failed. In the simulator, a
rank that found another at a different step left alone, and the other waited on until it met the next wrong step. The short
wait had hidden that. The real ranks share one verdict in a store, and leave together. With that in the model too, none of the 6,000 fails.

A fixed long wait would have been simpler. We did not build it, because a rank that is a step behind in a paused run would then lose
5 s every time. The doubling leaves the first attempt as it was.

**The first rule for links changed nothing in its seed,** although its unit test passed. The log names only one peer of an evicted host,
so counting the links in the log made a host that reached nobody look no worse than its victim. The rule now uses the count that was logged
with the eviction.

## Checking the checker

We read the checker's latest changes, to see whether they excused a real failure. Two did not. A host's wrong gradient is remembered
only until its pass of another step. A shard counts as being in the store from its last upload, which is when a leader could have used it.

The third had made the simulated store keep a later record of the run, "as the real one does". The real one read the record and then
replaced it. A host that was paused between the two could erase a later rewind, and `export` would then have handed out abandoned weights.
The simulator runs a job in one instant, so no seed could show that. A conditional write would do for S3, but our client has none for a folder.
So each version now has a name of its own, and a reader takes the latest.

## Memory

Long campaigns ran out of memory, because every block on a simulated disk kept a buffer of 4 MB, and the pool of buffers never shrank. The disks
now keep a block without its padding. The 6,000 seeds above had needed over 14 GB. A thousand of them now need 0.9 GB.

## Mutants

New tests catch 20 of the 50 survivors that could do harm, which we checked by applying each by hand. We began with the worst: a rewind that is logged
before anyone has read its target, a restore that goes back past a live copy, a drain of a disk that nobody has listed, a sum that is given up too
soon, and a report of a file whose sync has failed. None of these tests found a bug.

Later tests catch 24 of the other 30, again checked by hand. Two change nothing, because an earlier condition decides the same. Three were in code that
did nothing, which is deleted, and one in a line that had been replaced since.

## Fresh seeds

With those fixes, 36 cloud machines of 8 cores each ran seeds for five minutes, from 3,400,000,000 on and a million apart. Four of them
drew only one kind of cluster. Their seeds, marked with a star, need that filter in `Shape::draw`.

| Clusters | Seeds | Failed |
|---|--:|--:|
| Any | 1,124,000 | 13 |
| An update that needs the group, on narrow links | 50,000 | 2 |
| Kernels that are not deterministic, on narrow links | 38,000 | 2 |
| State transfers | 28,000 | 0 |

Before that, 50,000 seeds of these kinds had passed on one machine. Of 6,000 with steps of over 10 s, two had stalled at a spike.

| Seeds | What happened | Now |
|---|---|---|
| 3400009316, 3404031936, 3409024350, 3417001488 | A restarted host listed a sum's file that its crash had cut short. A drain then took the only whole copy. | A finished file ends with a mark, and only such files are listed. All four pass. |
| 3417006214 | A stop did not save its last step. | [Fixed](how-a-job-ends.md#three-seeds) |
| 3423014779 | A second restore loaded the same state. | [Fixed](how-a-job-ends.md#three-seeds) |
| 3422001423 | A run without checkpoints reached step 10,000, and deleted its first sum as documented. | [The limit was wrong](the-last-step-in-a-replay.md#ten-thousand-steps-without-a-checkpoint). |
| 3401033471, 3432011249* | A group whose update needs all ranks stayed out while it had a dead path. | [Fixed](the-last-stalls.md) |
| 3408036422, 3429020848, 3434019929* | A long step needed three passes. | [Fixed](the-last-stalls.md) |
| 3434003223* | A start waited for hosts that it did not need. | [Fixed](the-last-stalls.md) |
| 3403022174, 3418015888, 3433022752*, 3418038935 | Three healthy hosts were blamed, and a replay was slow. | [Fixed](the-last-stalls.md) |

A file could instead have got its name when it is finished. But that needs a sync of the folder on the path of every vote, while the mark is
synced with the last blocks. We did not measure either.

Another trial showed a restore that waited for a lost shard, although a host that had since lost its slot had loaded it. Such a host now counts as a source.

After these two fixes, 772,000 seeds ran on 16 machines of 8 cores, from 3,200,000,000 on and a million apart. Three failed, and were traced later. Seed 3208050473
had 13 checkpoints in its catalog, 3209020442 blamed a healthy host, and 3214045440 did not return to full strength.
