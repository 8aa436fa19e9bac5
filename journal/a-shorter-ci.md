# A shorter CI, without other limits for any test

## The problem

With [cores for each test](cores-for-each-test.md), `.ci/run` took 32 minutes on 32 cores, and the goal is 20 with the slow tests of earlier bugs.
Nothing recorded which tests held the cores. Now `make test` writes each test's cores times seconds to `target/test-logs/cores.tsv`, and their sums to `cores.txt`.

All figures here are from five cores of a 32-core AMD EPYC VM whose other cores were busy. This entry has no timing of the whole.

## A worker's start and exit

A worker of the tests' own script took about 8 s of CPU in a run of 20 steps. The imports took 3.9 s, Spareline's set-up and the steps 1.5 to 2 s, and the exit 1.4 s.

| Option | Result |
|---|---|
| **Put off the first full garbage collection** | Chosen, for users too. Python made six during the imports, and a worker makes one before it joins anyway. The imports and that one collection took 4.1 to 4.4 s of CPU, and now take 3.5 to 3.6 s, in four runs each. A whole run of two workers and ten steps took 15.9 to 17.6 s, and now takes 14.0 to 15.9 s, in three runs each. |
| **Decide once whether a module is the script's** | Chosen. A start asked 14,000 times, which took 0.13 s in all. |
| Huge pages for the heap, with and without Python's own allocator | No gain: 6.0 and 6.6 s against 5.2, in one run each. |
| `gc.freeze()` at the exit | It saves 1.1 s, but was not taken. An object in a cycle is then never finalized, so a file that the script has left open would lose its last lines. Freezing only the libraries has the same fault, since their hooks refer to the script's variables. |
| Leave the tests' workers with `os._exit` | It saves 1.4 s, but was not taken. The tests would miss crashes and hangs at the exit. |
| Fork the tests' workers from an interpreter that has imported PyTorch | Not built. It would save most, about 4 s for each process. But a restart would become almost instant, which changes the timing of every fault test. All workers would also share a hash seed and their addresses, which hides a dependence on the order of a set. |

Successors do not import for nothing in short tests: only a worker with native process groups asks for one, and only after its warm-up.

## Fewer cores for a run of two workers

Of 448 tests that hold three cores and start `spareline run`, 316 begin with at most two workers. Such a test now gives one core back as it starts its first run.
Each worker then still has a core, as in a run of three. If a later run has more than four workers, the test queues for three cores again.

| Ten such tests, drawn at random and run once | Time | Cores × time |
|---|---|---|
| On three cores | 130 s | 391 s |
| On two | 145 s | 290 s |

Of the 316, we ran 208 once on two cores, beginning with those of hangs, signals, outages and stops, and all passed. Other tests keep their cores. We did not try to lend a waiting test's cores to another test, because a test's share would then depend on its neighbours.

## Before the first test

`cargo-deny` was compiled before anything else began, and Clippy waited for Cargo's lock behind the development build. These and the docs now take idle cores, and no test waits for them.
The builds and the environments still go first, since they write gigabytes to the disk on which the tests sync their logs.

## The release build is not halved

It took 1,240 s of CPU. The command takes 168, the coordinator's core 164, its runtime 86, `object_store` 60 and the store 58.

| Option | Result |
|---|---|
| `codegen-units = 1` | No gain, so we stopped it halfway. `rustls` took 19 s in place of 22, but the host's core 37 in place of 32, and the audit 32 in place of 23. |
| Optimize `spareline-cli` less | It would cost speed. An `async fn` is compiled in the crate that awaits it, so that crate holds the code of the coordinator's driver and of the network's writer. |
| Do not optimize the drills, the audit, `clap`, `regex` and `protobuf` | Not built. Together they take 140 s, so they cannot save more than a ninth. |

So the README now begins with the wheel, which is built once and installs without a compiler.
