# Two million seeds, and 1,536 mutants

2027-01-01

**Problem.** The checker had [its own ledger](a-ledger-of-promises.md) and new faults, but had seen few seeds. And a
review had planted ten bugs, of which our tests had missed seven. So we knew neither what the product still did wrong, nor
what the tests would notice.

## The seeds

All ran in release builds on 16 cloud machines of 8 cores, at about 50 ms of processor time each. Every change to the
product deals the seeds anew, so most of the numbers below no longer show their failure. The staged tests do.

    spareline-sim --seeds 3000000000..3000050000    # one such range on each machine

| Campaign | Seeds | Failed | Product, fixed | Checker or model | Open |
|---|--:|--:|--:|--:|--:|
| From 3,000,000,000 | 750,000 | 18 | 7 | 11 | 0 |
| From 3,100,000,000, after those fixes | 1,484,000 | 28 | 15 | 5 | 8 |

No seed committed a wrong step or lost a commit. Two processes ran out of 32 GB of memory, and their seeds are not counted. In
one of them, a seed had 3,000 steps of 10 ms, and every stored sum kept a buffer of 4 MB. So run a few thousand seeds in each process.
No campaign has followed the second round of fixes yet.

The rows without a number come from smaller trials.

| Seeds | What happened | Now |
|---|---|---|
| | A finished sharded run was started again, and trained past its last step while the leader waited to log that step. | No step starts until it is logged. |
| | A request for a save was overwritten after a restore, so a drain waited without end. | A request names its step. |
| | One wrong read cost a checkpoint, if it came before any search. | Every download gets a second read. |
| | Hosts exited on a cleared origin before they had verified their shards, again and again. | A host that returns makes the leader choose anew. |
| 3000122385, 3000147539 | With `accept_divergence`, a replay diverged while live hosts were still listing the disks that had the sum. | That time does not count against the wait. |
| 3000576789 | A stop ended without its checkpoint, because the last vote waited for a standby. | An overdue vote leaves standbys out. |
| 3000350778 | A stop waited two minutes, because a leaving host counted as one of its former rank and could take no copy. | It counts for no rank. |
| 3000669312 | A new leader took hosts that had discarded their state for a blackout, and restored beside a live copy. | Only hosts that never had a state count. |
| 3000513320, 3000006603 | A step of 19 s was checked and then sampled. | A step that is late is not sampled. |
| 3100008076 and nine more | A recomputed last step differed, and the leader logged its retry without end. The bug was half an hour old. | The restore comes first. |
| 3110014827 | A rewind threw away the live state for a destroyed checkpoint. A holder had come back during the check, and had not been asked to verify. | Every holder verifies. |
| 3104020713, 3102042801 | Each new checkpoint put a copy on a drained host before the last had been moved off. | Periodic saves wait for the move, a minute at most. |
| 3106009805 | A host was moved between two groups without end, because each move changed which hosts were suspect. | A host leaves its group only to complete another. |
| 3110119026 | A paused run waited out a quarantine, though it has none. | Placement agrees. |
| | A rewind of a halted run found the wait for the store used up by the restore before, and halted again. | Its target gets a wait of its own. |

We read the traces of four of the ten seeds with the endless retry, and of one with the drain. The others pass with that fix alone. For the drain, we first thought of giving a leaving host no
new copy. But it may be waiting for a save that only it can complete.

The checker or the model was wrong in nine ways. It missed a sum when a coordinator applied several entries at once (five
seeds). It counted a checkpoint as at hand while there was no leader, after both reads of a shard had been spoilt (three seeds), and before
a shard had been uploaded again. It blamed a drain for a sum that a backup had put on a dead host's disk. It judged a halt by what had been
needed before a rewind. It miscounted copies after the log had lost its end (two seeds). And the models let a removal overtake a sync, and an old record
replace a later one, which the real disk and store do not.

One of the eight open seeds, 3111013427, has since been fixed by a cap on the patience with a late host. The others are in [KNOWN-ISSUES.md](../docs/KNOWN-ISSUES.md). A second try at a replay whose step has differed stays,
even with no host missing: the first may have been a machine's error, and the alternative is a halt.

## The mutants

[experiments/mutants](../experiments/mutants/README.md) ran cargo-mutants 27.1 against the unit tests, the staged runs and
1,000 seeds. No test of real processes took part. Each of the seven planted bugs fails a unit test.

| Outcome | Mutants |
|---|--:|
| Did not compile | 127 |
| Caught by a unit test | 785 |
| Caught by a staged run | 232 |
| Caught only by the seeds | 42 |
| Made the simulator hang or crash | 4 |
| Survived | 346 |

At first only seven of 1,200 survived, which was too good. We had limited the tests' memory, the seeds crashed on that limit, and every
crash counted as a catch. The script now requires the tests to pass without a mutant.

The survivors showed that nothing tested a host that misses a command between two sessions, a decision beside a pending entry, most
refusals of a change of plan, or the warnings about sums. We wrote tests for those, which catch 107. One of them found a bug: a holder that returned
late in a long search had used up its time before it was asked. Eleven of the rest were not run against the new tests. We sorted all 239 by reading:

| Kind | Mutants | Why it survives |
|---|--:|---|
| `pace` | 79 | It changes how often or how much work is done, which shows only at scale. |
| `wait` | 41 | It changes how long something is waited for before another way is tried. |
| `tick` | 24 | It moves a deadline by one tick of the clock. |
| `choice` | 22 | It picks another of several hosts or orders that are all valid. |
| `text` | 12 | It changes a warning or a hint. |
| `twice` | 11 | Another rule, or the receiver, has the same effect. |
| `gap` | 50 | It could cost a checkpoint, a restore or a right refusal in a rare case, and no test stages that case. |

We deleted nothing for a survivor. Two rules that each end the upload of replaced files looked like one too many. But one acts only
while the store answers, and the other only once.

## Real PyTorch runs

`make test-random SEEDS=1..13` ran on a machine of 32 cores that was heavily loaded. Nine seeds passed, and then all three
workers stood still at once. `nodes.json` had listed a host that had not started yet with pid 0, and the test had paused
that, which means its own process group. Such a host now has a pid of null. With that pid left out, the other three seeds passed too. All twelve ran on the
product as it was before the fixes that have a seed above.
