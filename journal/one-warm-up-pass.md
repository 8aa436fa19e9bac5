# One warm-up pass

Every new process ran all checks of the script, in seven passes for the benchmarks' script. On [48 machines](the-second-table.md) passes took 14 to 16 s of a launch's 22 to 26 s, and of a power cut's 29 s.

Now the log keeps a *verdict* for each check that needs further passes, under a digest of that check's inputs. [ERRORS.md](../docs/ERRORS.md#each-check-runs-once-for-the-job) has the rules.

## What it gains

Sixteen groups of one process ran on one quiet machine of 32 cores, in network namespaces with links of 1 Gbit/s. A pass slept for 1.5 s, and the gradient had 8 MiB. The commits c03ac555 and 04b1f2c8 took turns, and every run ended with the weights of plain PyTorch.

| | Before | After |
|---|--:|--:|
| From the first process's start to the first commit, in s | 17.2, 17.5, 18.7 | 12.6, 12.8, 14.2 |
| Warm-up passes of that launch, in all | 112 | 42 |
| From a power cut to the first new commit, in s | 21.7, 22.2, 22.7 | 14.6, 15.0, 15.5 |
| Warm-up passes after it, with one that repeats the last step's work | 113 | 17 |
| Processor time of the whole run, in s | 258, 261, 265 | 278, 289, 323 |

Each process now reads and hashes the source of every loaded library, which took 0.4 s for 1,813 files on a crowded machine. That explains about 13 s of the added processor time. We have not looked for the rest.

## What stands in the way

**A first launch has four passes on its longest path:** the first, its repeat, and the longest other check. A group that starts before the repeat has a verdict must run it as its second pass. With other passes in between, a value that alternates could come back to where it was, and a steady drift would look like noise.

**A power cut has four as well:** the warm-up pass, the comparison of the last step with the log, the main group's repeat of what follows that step, and the new step. With steps of 5.1 s the first new commit came 4.3 steps after the model was built, where it had been 11. The comparison and the repeat compute the same step, so one pass could serve both.

## Where a process asks

| Option | Why not |
|---|---|
| Join after the first pass, and run missing checks afterwards | The leader takes a host that has joined for a warm spare. A script that is then refused would also have fixed the run's model and settings. |
| A file on each machine | A replacement machine has none, and a first launch shares nothing. |
| **One request on the launchers' connection, before the host joins** | Chosen. Without an answer the process runs all checks, as before. |

A sharded group has one key, from all of its ranks' inputs, and only rank 0 asks. So 48 groups of 512 ranks ask 48 times for each check, and the log gets about five verdicts of a few hundred bytes.
If every process has inputs of its own, the leader still logs only one entry a second, and keeps the latest 256 verdicts.

The leader gives each missing check to one group, or to two if they ask at nearly the same time. The others wait for at most four of their own passes, and then run it themselves.
At first a second group could take a check at any time. With three groups, one finished its own check and then began another's, which made that launch two passes longer.

## What the key covers

A setting can come from an argument, the environment, any file or a service.

| Option | Why not |
|---|---|
| The whole environment | Schedulers give each machine and job variables of their own, so the gain would vanish without a sign. A list of harmless names would never be complete. |
| Every file that the process opens | That needs an audit hook, which slows Python for good, and misses native readers. Logs and caches would change the key. |
| **The values that the pass may read** | Chosen. The watch of variables finds them already, wherever they came from. |

The gradient of the process's own first pass is part of the key too. It covers what no description shows, such as a machine that computes wrongly. A process learns that its kernels repeat only from having got the very bits that the checking process got twice.
A verdict of noise widens the tolerance of every later comparison, so it counts only when two groups have given it.

The key does not cover a change that leaves that gradient alone and is kept only in a library's object, in a file that the pass opens, or in a compiled library of the same size and version.

## No verdict outlasts its job

At first the log kept the verdicts through a pre-emption and a power cut. But between two jobs people edit the batch file and the files of settings, and the key misses a library's globals, the variables that only a library names,
and the files that the step opens. A job that the release refused could then train. `test_no_verdict_outlasts_its_job` has such a script.

| Option | Why not |
|---|---|
| Trace the first pass, and add what each function that ran has named | It misses what only a check's pass reaches, class attributes, native readers and compiled regions. It would be one more guess about scripts. |
| Add the plain globals of all loaded libraries | Some differ in every process, such as a session's ID, so the gain would vanish without a sign. |
| Drop the logged verdicts at a restore | The new processes ask before that entry exists. |
| **Keep them only in the leader's memory, until its last live host has gone** | Chosen. It needs no knowledge of the script, and deletes the table in the run state. |

The price is that a restart of the whole job is a first launch again, with three more passes on its longest path. The power cut in the table above no longer gains what it shows. A change of leader costs the next new process all of its checks.
Within one job the key is all there is, so a spare that differs in one of those three ways is still not checked again.

## What a process needed its further passes for

- Three checks compared the second pass with the first, and took a loop variable that had grown by one for a count. With a real step as the second pass, group 1's batch would look like that. A process that takes the repeat's verdict over leaves them out, because the checking process has run them.
- A second pass may compile again or capture a CUDA graph. The verdict then says so, and every process runs that pass while nobody waits for it.
- A step function that chooses its own samples shows their number for the whole run only in the passes that compare two groups. Each process of such a script still runs those.

Two bugs came from the ranks of a group taking different branches, and so different collectives: only some ranks take the second batch, and each rank drew its own name for a verdict of noise.

## A false halt that the new order of arrival showed

With two groups and a spare, a subtly wrong GPU halted the run in about half of the runs of one test, with a message that blamed the script. That happened when the sound worker had got its slot last.
The spare then replaced the sound worker first, which took the other slot and so counted as new. The leader ignored what that worker had computed in its old slot, and saw two new processes against an old one.
It now counts those results too. We suppose that the shared checks have made that order common, and did not reproduce the halt with the earlier commit.
