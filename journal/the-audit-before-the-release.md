# The audit before the release

2027-01-01

**The problem.** Many fixes landed in the last two hours before 0.1.0, and earlier fixes of that kind had often been wrong themselves. The
auditor had written none of them. It read them, staged counterexamples, repeated the outside audit on new seeds, and planted bugs.

## What reading and staging found

None of these was found by the outside audit, and only the third by a random seed.

| Case | What happened | Now |
|---|---|---|
| Every gradient has grown for good, and one machine is wrong | The ring of checks never agreed, so sound batches were skipped. | [A third group decides](try-it-elsewhere.md). |
| Steps of 20 s, and a batch that needs two checks | Its group was left out whenever it came back, for ever. | A check is put off only once. |
| A replay by more or fewer groups, of a step with a real outlier | Nobody could confirm it, and the run halted. | Any able group may. |
| A correct script with a cache whose key is `step % 2` | The test of its variables left the new key beside the old table. **The weights were wrong, without a word.** | The plain pass comes first, and its values stand. |
| A correct script that registers a hook once, behind a flag | The test set the flag back, and the hook was doubled. **The weights were wrong, without a word.** | [Such a flag is not set back](what-may-be-set-back.md). |

The last two have one lesson: a test that changes a script's variables can break a correct script. Our first guard against the second
compared one pass before the test with two after it. An existing test of noisy kernels showed that this would halt sound runs.

A [recomputed last step](the-last-step-in-a-replay.md) held in 280 staged cases. They had a second blackout, a new leader, a resize, a
crash or a hold at seven moments of the wait, with and without `accept_divergence`.

## The promises

| Promise | With simulated hosts | With PyTorch | Breaches |
|---|---|---|--:|
| 1. A step commits once, and the weights equal a replay | Every digest and the final parameters | Every state that a script saw, and each export | 0 |
| 2. Checkpoints are whole, on two nodes, and the newest is restored | Shards as they are stored, and each restore | Each confirmed pin is exported and compared | 0 |
| 3. One group's failure costs under 30 s and no rollback | Stalls, and the count of restores | Now one such fault in every run | 0 |
| 4. A returning host contributes nothing stale | Each host's chain of states | The state from which each gradient came | 0 |
| 5. Without a quorum the run pauses, and then resumes | Commits against faults | What scripts are told without a majority | 0 |

All runs shared 32 cores with a load of 85 to 280, and the GPUs were a model. The commands are in [the audit's README](../testing/outside/README.md).

| Runs | Seeds | Code | Passed |
|---|---|---|--:|
| Drills, written by hand | Their own | As frozen, and again after the later fixes | 244 of 244, twice |
| Drills, drawn | 7000 to 7009 of each of the 11 families | As frozen | 110 of 110 |
| Drills, drawn | 7100 to 7119 | After the later fixes | 20 of 20 |
| PyTorch on CPUs | 9010 to 9017 | As frozen | 7 of 8 |
| PyTorch on the fake GPU | 9020 to 9025 | As frozen | 6 of 6 |
| PyTorch on CPUs, and on the fake GPU | 9030 to 9033, and 9040 and 9041 | After the change to flags, and before the last fixes | 6 of 6 |

Seed 9011 ended in an error of the audit's own. It waited for a killed coordinator's pid, which a thread of another program had taken. It now waits on a
pidfd, and the seed passes.

Five drawn drills were slower than the audit expects, with stalls of up to 26 s. We read their faults and the leader's decisions. Two waited `outage_s` for a
silent host that might have had the last copy. In one, three of four groups hung at once. In one, a pass had begun on a host that was 20 times slower. In the last, a slow
host's group sat out.

## Planted bugs

Each Rust bug first met 1,500 seeds of the simulator.

| Bug | Seeds that failed | Otherwise noticed by |
|---|--:|---|
| The last step's fingerprint is always 0 | 37 | |
| A sum that is mostly on the device is served to peers | 13 | |
| A commit's digests are numbered from the wrong rank | 726 | The outside audit, but **only as a lead** |
| A short heartbeat hides other news | 1,467 | |
| A group that was left out owes no check | 0 | Two staged tests |
| Any group may confirm an outlier | 0 | Two staged tests |
| One SIGTERM among dead hosts ends the job | 0 | A staged test |
| No checkpoint counts as given up by `accept-loss` | 0 | A test of real processes |
| A GPU copies too little of its stripe (Python) | | Two tests on the fake GPU |
| One group's digest stands for its whole lane | 0 | **No test of the simulator or of the two cores** |

Two of the ten showed gaps. The simulator damaged only a run's last update, so a staged test now damages an earlier one. And a run that never
committed again passed `make test-outside`, because a busy machine can cause a stall. One that lasts 30 s longer than its faults explain now fails.

Random seeds still draw no wrong update, no staged outlier and no two machines that are wrong alike. Those rest on staged tests.

## Changed checkers

We read each change to a checker that was announced in these hours. Most corrected a demand that a sound run could miss. Two are wider than their seeds needed.
The simulator skips its last rewind to a pin if any host was forced out, and it expects sums for 10,000 steps from the second newest checkpoint, where
the run counts from the newest.

## The scenarios

Each ran once, as in `spareline bench scenarios/cascade.toml --seed 10702`, at 351fbab, on a shared VM with 8 cores. All kept the promises and met their expectations.

| Scenario | Goodput | Longest stall | Scenario | Goodput | Longest stall |
|---|--:|--:|---|--:|--:|
| `bad-data` | 92.9% | 2.4 s | `pauses` | 78.3% | 8.0 s |
| `cascade` | 89.9% | 0.5 s | `quiet-faults` | 92.2% | 1.0 s |
| `checkpoint-storm` | 70.3% | 6.6 s | `repack` | 82.5% | 0.0 s |
| `demo` | 85.5% | 2.5 s | `store-only` | 84.4% | 5.0 s |
| `full-disks` | 92.0% | 1.8 s | `unequal` | 59.2% | 0.8 s |
| `machines` | 90.2% | 0.5 s | `big-saves` | 54.1% | 0.9 s |
| `one-group` | 91.0% | 0.3 s | | | |

The first run of `big-saves` trained to its end, and then had no room on its disk for the export. The table has a second one, on a larger disk and at abc75fb.

The soak ran for half an hour on 3 cores, with seed 10701: 14,633 steps through 455 faults, with 8 restores and no unexplained eviction. Its goodput was 83.5%, and its
longest stall 7.3 s. Memory, threads and disk were the same at the end as at half time, to within 1%, and a host had one more descriptor.
