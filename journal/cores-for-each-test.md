# Cores for each test, and one queue for all suites

## The problem

`.ci/run` took 35 to 47 minutes on 32 cores, and two of five runs failed in tests that pass alone. It ran seven stages in series so that tests
with deadlines would not crowd each other. Each stage ended with a few long tests on an idle machine, and began with sixteen runs of up to a dozen
processes each, all importing PyTorch at once. A failure in one stage also hid the results of the later ones.

## Where the time goes

These figures are from a 32-core AMD EPYC VM that was busy with other work, on four of its cores.

| What | CPU time |
|---|---|
| `import torch` | 2.1 to 2.6 s, with the interpreter's exit |
| That, and `torch._dynamo`, which every optimizer imports | 4.8 s. Garbage collections take 0.8 s of it, and the exit 1.4 s. |
| A Python test of real processes, mean of 22 drawn from the 516 | 19 s |
| The 2,800 other Python tests | About 35 minutes of a worker's time |
| A drill of the outside audit, mean of 12 drawn from the 244 | 8 s, in 24 s |
| A release build | 17.6 minutes |

So the Python tests of real processes mostly compute, and most of that is the start and the exit of their interpreters.

## How to share the cores

| Option | Result |
|---|---|
| One queue in one pytest, with a fixed share for each worker | Not built. The fake GPU, torchtitan, Megatron and the older PyTorch each need their own environment, so each of their tests would have started another pytest. |
| Count the cores in use, but pin nothing | Not built. It packs better, but a test's share then depends on its neighbours, and a failure cannot be repeated alone. |
| **A lock file for each core, and one for the queue** | Chosen. Each suite keeps its runner, a test that is killed frees its cores, and a test has the same cores on a machine with 4 as on one with 32. |

The queue serves tests in the order of their arrival, so a suite's share follows its number of workers. Each suite starts its longest files first.
The main Python suite has the most tests for each worker, so it ends last, with quick tests. A quick test keeps the cores of the test before it,
because a turn in the queue would take far longer than the test.

We ran the same 19 tests of real processes once in each of two ways:

| Cores for a test | Python | Time | CPU time | Cores × time |
|---|---|---|---|---|
| 2 | pyenv's | 248 s | 381 s | 495 s |
| 3, or 4 for three of them | Debian's | 201 s | 331 s | 627 s |

Two cores pack better, and would shorten CI by about 3 minutes (projected). We chose three, because a run of five or six hosts would otherwise have less
of the machine than it had before. `CORES` in `python/tests/conftest.py` sets this.

The compilers still go first. They fill the machine by themselves, so that barrier costs little.

## `nice` does not reach across sessions

The kernel's autogroups share a core equally between sessions, whatever their processes' priorities. A loop that shared one core with a busy process got:

| The busy process | In the same session | In another session |
|---|---|---|
| `nice -n 19` | 99% | 56% |
| `chrt --idle 0` | 100% | 53% |

The simulated tests run in the session of `make`, like nearly all other tests. They use `chrt --idle`, because the kernel then counts their cores as idle when it wakes a process.
An [earlier try](tests-that-fit.md#when-ci-had-passed-35-minutes) with `nice` had slowed the drills. This time the Rust tests of real processes passed on two cores each,
with the simulated tests on the same cores for most of that run.

## A quicker start for the workers

| Option | Result |
|---|---|
| Fork workers from an interpreter that has imported PyTorch | Not built. The launcher waits for its own children, and tests send SIGKILL and SIGSTOP to their process IDs. No stand-in can pass those signals on, so the launcher itself would have to change. It would save most: about 3.4 s of CPU for each process. |
| No garbage collection during the imports | It saves 0.8 s. Not taken, since the tests' scripts would then start otherwise than a user's. |
| **A Python built with profile-guided optimization** | Chosen for CI. Importing PyTorch and Spareline took 5.8 to 6.2 s of CPU with pyenv's 3.11.7, 4.6 to 5.0 s with Debian's 3.11.2, and 4.2 to 4.9 s with conda-forge's 3.11.17, in three runs each. |

Two test files failed on Debian's Python, whose `tarfile` has no filters. They now work with and without.

## What we left

**The slow tests of earlier bugs** stay in the nightly run. At three cores each, those 257 tests add 4 minutes of a 32-core machine for every 10 s that the mean test takes.
One line in `.ci/run` turns them on.

**The release build** is unchanged. Of its 990 s of user time in the compiler, `spareline-cli` takes 138, `spareline-coordinator-core` 131, `spareline-coordinator` 69,
`object_store` 53 and `spareline-store` 50. The crates that no step waits for, such as the command, the drills, the audit and the planner, add up to about a quarter.
Halving the time would mean optimizing the coordinator and the store less.

## Two whole runs

On 20 cores beside other work, `.ci/run` took 49 minutes. On all 32, with the builds and the environments made beforehand, it took 27, and a cold start adds about 5. So the goal of 20 minutes is missed.
All suites but the main Python one had ended after 16 minutes, and its 540 runs of real processes are what is left.

In the second run, two of its tests failed that had passed in the first.

- A SIGTERM during `on_step` ended a worker. The log fits a handler that ran after the hook had looked for the script's flags, but before `on_step` began. The hook now looks last. The other worker saved the run, but then stayed after its hold had ended, which is not fixed.
- An exchange among three threads lost a peer, in `test_any_bit_that_flips_in_a_block_that_has_come_is_sent_again`. It did not recur in about a thousand repeats on idle cores, and the cause is unknown.
