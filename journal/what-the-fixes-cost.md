# What the fixes cost

*2027-01-02*

Each [bug's page](bugs/README.md) says what its fix costs in the case that it mends. These runs measure what all fixes together cost an ordinary run.
Two commits ran in turns on a VM with 32 AMD EPYC cores that ran nothing else, three times each.

    spareline bench scenarios/main.toml --seed 9401

| Commit | Goodput, in percent | Longest stall, in seconds |
|---|---|---|
| 51cc3b88, before the fixes | 96.87, 96.77, 96.98 | 0.255, 0.299, 0.255 |
| 8617cdef | 96.75, 96.71, 96.52 | 0.261, 0.236, 0.283 |

    python benchmarks/capped_links/steps.py --steps 20 --turns 1 --shapes ddp4

| Commit | A step, in ms | Against plain DDP |
|---|---|---|
| 51cc3b88 | 1710.6, 1687.5, 1713.5 | 1.051, 1.050, 1.058 |
| b104454b | 1719.9, 1709.5, 1722.1 | 1.048, 1.056, 1.054 |

Under faults the fixes cost about 0.2 points of goodput, and the ranges do not overlap. A step without faults is 9 ms longer in the median, which is within the spread of the runs.

The benchmark's own script needed one more line, `spareline.host_local("record")`, for a list of timings that it keeps outside the state.

## With the later fixes

The same two commands ran again, in turns, on another VM of that kind.

| Commit | Goodput, in percent | Longest stall, in seconds |
|---|---|---|
| 51cc3b88 | 95.68, 96.27, 95.85 | 0.343, 0.243, 0.242 |
| fb2b4774 | 95.89, 96.15, 95.90 | 0.244, 0.245, 0.241 |

| Commit | A step, in ms | Against plain DDP |
|---|---|---|
| 51cc3b88 | 1683.4, 1661.1, 1671.0 | 1.051, 1.039, 1.050 |
| 954d8a12 | 1692.6, 1707.3, 1705.0 | 1.058, 1.068, 1.058 |

This time the goodputs do not differ by more than their spread, and the first commit comes 0.5 s later after the launch. A step without faults is 34 ms or 2% longer in the median, and the ranges do not overlap.
About 11 ms of that are in the passes and 16 ms between the phases, which is where the gradients' norms are now taken and the script's values are read. None of this has been measured on a GPU.

## The fixes after 9c8651d9

Again three runs each, in turns. They do not show which fix costs what. The checksum of every gradient (9c8-K15) is the likeliest, and a commit's notice has grown by up to two bytes.

    python benchmarks/capped_links/steps.py --shapes ddp4 short --steps 12 --turns 1

| Step against plain PyTorch's | 9c8651d9 | 8924a83e |
|---|---|---|
| `ddp4` | 1.001, 1.005, 0.994 (+2, +8, -11 ms) | 1.013, 1.020, 1.024 (+20, +32, +39 ms) |
| `short` | 1.094, 1.159, 1.090 (+13, +22, +13 ms) | 1.184, 1.246, 1.188 (+25, +34, +27 ms) |

The same was timed again at e4931788, which has all later fixes of the step. Its ranges overlap those of 8924a83e.

| Step against plain PyTorch's | 9c8651d9 | e4931788 |
|---|---|---|
| `ddp4` | 1.006, 1.006, 1.000 (+9, +10, 0 ms) | 1.014, 1.024, 1.011 (+22, +38, +18 ms) |
| `short` | 1.109, 1.108, 1.084 (+15, +14, +11 ms) | 1.175, 1.203, 1.142 (+23, +27, +19 ms) |
