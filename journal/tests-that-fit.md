# Tests that fit a laptop, and what crowding them found

2027-01-01

## The problem

From cold, `make test` took about 15 minutes on 4 cores. Timing its parts showed that the tests were
the smaller half: the Rust tests used two minutes of CPU, and building them used sixteen. Then
`maturin` built much of it again, since the tests turn on features that the extension must not have.

## Building less

User CPU time of `cargo test --workspace --no-run` from cold, one run each, at c5bfb10. The machine was a
32-core Xeon VM that was busy with other work, so only the ratios mean much.

| Development profile | CPU minutes |
|---|---|
| `opt-level = 2` | 16.2 |
| `opt-level = 1`, `lto = "off"` | 11.0 |
| That, and twelve crates on no step's path not optimized at all | 8.2 |

The simulator is about half as fast at the first level, so its longest test now searches its seeds on
all cores. No optimization at all was not tried: a drill runs fifteen processes, which must fit two
cores.

Beyond that, the Python environment is set up while Rust compiles, the Python tests run side by side,
and three test programs became part of a fourth. The Rust and the Python tests still run one after
the other. Together they would finish sooner, but a drill of so many seconds expects some share of
the machine.

From cold, downloads included, on four cores that were shared with other work, the whole then took
12 min 18 s: 5.5 minutes to build, 3.8 for the Rust tests and 2.9 for the Python ones. That run
skipped Slurm and lacked three of the Python files, and no idle machine was timed.

## Crowding the drills

The tests of real processes were then repeated on cores that other work was fighting for: on two
cores, and twelve at a time on four. In 39 rounds of some 60 tests, four failed. In one, two paused
coordinators vanished at the same instant, which takes a SIGKILL that the test does not send. The
others are below.

```sh
taskset -c 0-3 cargo test -p spareline-cli --test drill --test by_hand -- --test-threads 12
```

| What failed | Why | The fix |
|---|---|---|
| With NaNs on every host, the run swapped hosts for ever and did not halt. | One group had its gradient before the fault struck. The others failed one by one, and each failure ended the round, so no round showed that too few were left. | The leader remembers what has failed at a step, and halts after 20 s. A new drill shows it every time. |
| A hung spare kept its slot for over 14 s. | It was allowed 100 times the median that its lane took to prepare, which multiplied the scheduler's delays too. | It gets 100 times the quickest. |
| A run ended with four groups, two of them dead. | The blackout came between the writing of a commit and its report, so that commit was the first after the run's time. That is the rule. | The test runs for a number of steps, and so must train on after the restore. |

## What only looking found

Every test of the status page passed while it told these untruths:

- An outage of sixteen hosts was "a step was late, with no host to blame".
- Missing coordinators were called c0, c1 and c2, whatever their names. The tests used those names.
- `status --watch` scrolled its headline away when much was wrong.

And a coordinator never raised its limit on open files. Drills and benchmarks had raised it for their
children, so only a run started by hand would have stopped at 768 hosts.

## Using a large machine

The suite later grew to about 16 minutes on 32 cores. Most tests of real processes wait more than they compute, so we changed when they run,
and removed none.

| Was | Is |
|---|---|
| At most 8 processes ran the Python tests. | One for every two cores and 4 GiB, from 2 to 16. |
| Tests started in the order of their files, so a long run could start last. | Runs of real processes start first, from the files with the longest. |
| The fake GPU's tests and torchtitan's ran one after the other. | They run side by side from 24 cores. |

This entry has no timing of the whole after the change, and the schedule for a small machine has not run on one.

## As a user who is not root

In a fresh clone, with Python 3.11 and a soft limit of 1,024 open files, such a user built everything and ran the demo.
The Rust tests of real processes passed, with the browser and S3. So did a sample of the rest: 19 Python tests, 32 on the fake GPU, 3 of torchtitan
and 11 of deployment. Three tests of Slurm were skipped.

One test of drains failed at first, because the disk had less than 4 GiB free and hosts then store no sums. It passed once there was room.

## When CI had passed 35 minutes

The suite had become limited by the CPUs. Two changes removed no test:

| Change | Gain |
|---|---|
| The five crates in which the simulator runs have `opt-level = 2`. | Sixteen seeds take 4.8 s of CPU, and took 7.8. |
| The package's bytecode is compiled once, since CI does not let Python write it. | About 0.8 of the 7.8 s in which a worker starts, in two noisy runs each. |

We also ran the simulated tests beside the drills, at the lowest priority, and took that back. The drills' steps of 0.1 s then took 0.67 s, and one drill missed its limit on a stall.
