# What the five rules cost

The [changes since bbd3c4f0](../CHANGELOG.md#upgrading-from-commit-bbd3c4f0) add work to every step, such as a copy of each batch
and a watch on `grad`. We asked whether a step became slower, and whether the promises still hold.

## A step's time

Release builds of bbd3c4f0 and 3a3b3263 took turns, three times each, on an otherwise idle VM with 32 cores:

    python benchmarks/capped_links/steps.py --steps 12 --turns 1 --shapes SHAPE

To save time, `ddp4` and `hsdp2` ran side by side, on 16 cores each. Then `short` ran alone.

| Shape | Commit | Plain PyTorch, ms | Spareline, ms | Ratio | Median of the extra ms |
|---|---|---|---|---|--:|
| `ddp4` | bbd3c4f0 | 1601.2, 1619.2, 1599.5 | 1700.2, 1713.9, 1703.8 | 1.062, 1.058, 1.065 | 99 |
| `ddp4` | 3a3b3263 | 1617.9, 1614.7, 1604.5 | 1703.2, 1730.4, 1719.7 | 1.053, 1.072, 1.072 | 115 |
| `short` | bbd3c4f0 | 138.4, 128.8, 133.6 | 180.9, 195.9, 174.4 | 1.307, 1.521, 1.305 | 43 |
| `short` | 3a3b3263 | 143.1, 128.7, 137.2 | 196.8, 165.4, 177.2 | 1.375, 1.285, 1.292 | 40 |
| `hsdp2` | bbd3c4f0 | 2599.1, 2490.3, 2377.6 | none | | |
| `hsdp2` | 3a3b3263 | 2533.3, 2498.3, 2364.7 | none | | |

The weights passed their check in every run that has a figure.

**These runs show no clear slowdown.** In `ddp4` the median ratio rose from 1.062 to 1.072, but the new runs lie on both sides of the old ones.
Three runs cannot rule out a cost of 1%. `short`, where a fixed cost of each step would show most, is no slower.

**What is not measured.** We allowed `hsdp2` 95 s, on the guess that its steps take 1.6 s. They take 2.4 s, so the limit cut off Spareline's half in all six runs,
and there is no figure for FSDP2. `link-bound` was not run. The benchmark's batch is one integer, so it does not show what the copy of a large batch costs.

## Drills, and the leader

Release builds of bbd3c4f0 and of the split leader took turns on a VM with 32 cores. Three drills ran side by side, and then:

    spareline-bench control-plane --groups 8 --ranks 512 --channels --no-faults --pools 2 --compute-ms 1000 --steps 15

| Measure | bbd3c4f0 | After |
|---|---|---|
| Goodput of `one-group`, % | 88.7, 89.5, 90.0 | 90.9, 89.8, 90.2 |
| Of `cascade` | 85.2, 84.6, 84.7 | 84.8, 84.8, 84.6 |
| Of `quiet-faults` | 89.4, 90.2, 90.9 | 91.3, 90.9, 90.6 |
| The leader's cores, for 4,608 hosts | 0.18, 0.16, 0.15 | 0.14, 0.16, 0.18 |
| From the last vote to the last host told, median ms | 33.9, 29.2, 23.5 | 18.8, 27.0, 26.2 |

Nothing differs by more than the spread. The old commit's runs waited longer for the VM's CPUs, which could hide a small cost.

## The promises

[The promise checker](../testing/promises/README.md) ran 16 fresh seeds, once each, against a debug build of 74692653, which has the code of 3a3b3263.
Three seeds at a time shared four cores of a machine whose load average was 48 to 177.

| Family | Seeds | Verdict |
|---|---|---|
| `launch` | 810000, 810001 | held |
| `races` | 810003, 810008 | held |
| `narrow` | 810007 | held |
| `long-steps` | 810009 | held |
| `rollbacks` | 810010, 810013 | held |
| `restores` | 810011, 810012 | held |
| `pytorch`, `pytorch-ends`, `sharded` | 810021, 810024, 810026 | held |
| `operators` | 810020, 810022 | held |
| `operators` | 810025 | B12 broken |

Seed 810025 met [a known limit of the product](bugs/a-bare-majority-does-not-resume.md). Three of five coordinators were killed, and one came back.
It could not show that its disk was not old, said so, and waited. Nothing committed in the 40 s that the checker allows. Training went on about a second after the other two
returned, and no step was lost.

The seeds exercised 83 of the 104 promises. They did not exercise D2, D6, D23, D35, D37, D44 to D46, D54, D61 to D64, D66, D67, D73 to D75, D82, D83 or D86.
The last three are new. The other families were not run.

A second reader found two of the checkers' changed limits looser than before. A replay from step 0 now gets a step's time for each step, and `accept_loss` in the outside audit waits twice.
