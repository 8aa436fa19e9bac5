# The count of CI, and why it stays over 20 minutes

## The problem

`.ci/run` took 29 minutes on 32 cores, without the slow tests of earlier bugs. The goal is 20 minutes with them, which is 38,400 core-seconds.
No test's limit, timing, workload or seed may change, and tests with deadlines [keep their own cores](cores-for-each-test.md).

## The count

We ran a fixed twelfth of the main Python suite, chosen by a hash of the tests' names, on a quiet 32-core AMD EPYC VM: 322 tests, of which about 40 start real processes.
The old and the new code took turns, three times each, and every run passed. "Held" is reserved cores times seconds.

| | Before | After |
|---|---|---|
| From a cold checkout to the first test, one run each | 173 s | 124 s |
| The sample's time | 108 s (97 to 109) | 90 s (89 to 97) |
| Core-seconds held | 2,408 (2,243 to 2,553) | 2,170 (2,108 to 2,234) |
| Core-seconds in which those cores computed | 1,583 (1,458 to 1,719) | 1,464 (1,406 to 1,500) |

The last row's medians differ by less than the old code's runs do. The new code had all changes below together, and the release profile that we dropped afterwards.
The next table is projected from those figures. This entry has no timing of the whole.

| Part | Minutes of 32 cores | Counted from |
|---|---|---|
| Builds and environments | 2.1 | The table above |
| The main Python suite | 12.6, of which 8.2 compute | Twelve times the sample, with one collection. It was 14.0. |
| All other suites | About 12 | What the old code's 2.9 and 14.0 leave of 29 |
| **`.ci/run`** | **About 27** | |
| The 257 slow tests of earlier bugs | About 18 more | 17 of them took 44 s on average, each on three cores of a busy machine, with a development build |

So the goal is missed: with the slow tests CI would take about 45 minutes, since all tests hold about 80,000 core-seconds. The main suite keeps two thirds of its cores busy,
so even a perfect packing would save only a third there, and tests with heartbeat limits of 0.35 s would then share cores. Twenty minutes with all tests needs about 75 cores.

## Where a small run's time goes

Two workers trained 20 steps on four cores of a busy machine, in 12.7 s and with 24 s of CPU.

| Phase | Time | Whose |
|---|---|---|
| Importing `torch` and `torch._dynamo` | About 4.7 s | PyTorch's |
| Importing Spareline, the set-up, the warm-up and its checks | About 2.3 s | Spareline's |
| The steps | 2.5 s | |
| The last checkpoint | 0.3 s | Spareline's |
| The interpreters' exit, with three full garbage collections | 2.7 s | Python's and PyTorch's |

Both workers compute throughout the start and the exit, and the coordinators elect their leader during the imports. There is no idle wait to cut.

## What we tried

| Option | Result |
|---|---|
| **Only the suites that use the release build wait for it**, and CI keeps no incremental caches | Chosen. Together they gave the 49 s above. The release build takes idle cores, as Clippy does. |
| **One core for the tests that train against a stub in one thread** | Chosen. They were over half of the time of the tests without real processes, and held two cores each. All 1,193 passed on one core of a busy machine. It saves about 35 s of CI (projected). |
| **The command does not import the package** | Chosen, for users too. `spareline --version` took 0.20 to 0.25 s of CPU, and now takes 0.06 to 0.09 s, in three runs each. A run starts it four times, and a test that polls the status far more often. |
| **Walk each function of the script once** | Chosen. A start visited 40,000 nodes through `Scope.nodes`, which was a sixth of the set-up's time under a profiler. Not timed alone. |
| No young collections during the imports | The 0.35 s that they took mostly came back in the one full collection. |
| `gc.disable()` at the exit, which skips the first of the three collections | It would save 0.4 s, but **loses data**: a script that wrote a line to a global file and never closed it left that file empty. |

## The release build is still not halved

It took 1,650 s of CPU beside the other builds.

| Crates | CPU | Do steps, saves or recoveries run them? |
|---|---|---|
| The coordinator's core and runtime, with Raft's `protobuf`, `redb` and the consensus | 430 s | Yes |
| The command, which [holds the code of the coordinator's driver](a-shorter-ci.md#the-release-build-is-not-halved) | 220 s | Yes |
| The store, with `object_store` and `reqwest` | 190 s | Yes |
| The host, the network, the protocol, `rustls` and `tokio` | 200 s | Yes |
| The drills, the audit, the planner and the workload | 130 s | No, but users wait for them |
| `clap`, `regex`, `toml`, `plotters`, `rcgen` and the progress bars | About 70 s | No |
| About 200 others, with the macros and build scripts | 410 s | Many of them |

The first four rows are over half of the build. We built the sixth row with `opt-level = 0`, which saved about 40 s in those crates, or under 3%. Commands would then parse their options with unoptimized code. We dropped it.
