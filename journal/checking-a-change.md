# Checking a change in five minutes

## The problem

The only check of a change was `.ci/run`, which took 32 minutes on 32 cores. Its stages ran one after another, and no mark told a quick test from a slow one.

## What each change gains

| Change | Before | After |
|---|---|---|
| Freeze the imported heap in the Python tests. Each `Run` collects garbage and searches the heap. | 390 s for 223 tests | 154 s |
| Link the simulator's tests as one program. | 26 programs, each linked and run by itself | One. Not timed by itself. |
| Take the Python extension from the tests' own build. maturin chose other features, so Cargo compiled the product again. | 1 min 44 s for a cold extension, beside the tests' build | 0.3 s after `make build` |
| Let the second PyTorch's environment use that same extension. | A third build | None |
| Build the command with the wheel's features. | No wheel in CI | Building the wheel and training with it take 15 to 30 s |
| Run the outside audit, the promise check, the open bug and the second PyTorch beside `make test`. | 7 min 20 s after it | Hidden |

The development environment no longer goes through maturin, so `make test-wheel` keeps the packaging covered.

## What `make quick` leaves out

Real processes, but for one kill and restart; the fake GPU and torchtitan; the sabotage tests; and 800 of the 1,000 seeds. The fixture of a cluster sets the mark `e2e`, so a new test needs no care.

With a warm build it took 4 min 47 s on 8 cores, and 37 minutes of CPU, in one run while other tests used the rest of the machine. That leaves little room. The Python tests set the time.

## What bounds CI

The Python tests of real processes take about 200 minutes of CPU, much of it for importing PyTorch, which costs each process 3 to 5 s. They alone take 9 minutes on 32 cores.
All stages together need about 11 minutes of 32 cores.

**We did not pack them that tightly.** These tests have deadlines. Beside other work that kept the load above 90, two drains missed their 60 s, and three tests of unchanged code failed.
So nothing is compiled beside a test, and one lane of light stages runs beside `make test`. A fork server for the hosts would save most of the imports, but the tests would then no longer start processes as users do.

**A case that `make quick` cannot see.** A [floor for stragglers](long-batches.md#what-went-wrong-on-the-way) kept slow GPUs in the run. Only the whole of CI showed that.

## A wrong guess

We first ran the whole of CI beside eight other builds, at a low priority, to learn its stages' times. It had done a quarter of its Python tests after 14 minutes, and only slowed the rest.
