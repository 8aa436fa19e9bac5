# Steps and recoveries, timed again

2027-01-10

The changes after 8de7e19a had been timed only on a busy machine. Here release builds ran in turns with that commit, three times each, on VMs with 32 AMD EPYC cores, with PyTorch 2.16 over Gloo.
Every run in the tables ended with the weights of plain PyTorch. Each cell has the runs in their order.

**A replay is much faster, and a restart with long steps is slower. Nothing else differs by more than its spread.**

## A step

    python benchmarks/capped_links/steps.py --noisy --turns 1 --steps 12 --shapes ddp4

`short` ran alone, for 60 steps. The next three ran two at a time, on separate cores and one disk. "After" is 90252674.
`hsdp2` is of e5032bf7, with 8 steps, and ran beside the recoveries below.

| Step against plain PyTorch's | 8de7e19a | After |
|---|---|---|
| `short`, in ms more than 136 | 29, 18, 18 | 22, 20, 55 |
| `many-tensors` | 1.037, 1.036, 1.044 | 1.018, 1.026, 1.072 |
| `link-bound` | 1.111, 1.110, 1.116 | 1.129, 1.111, 1.093 |
| `ddp4` | 1.007, 1.015, 1.012 | 1.003, 1.012, 1.020 |
| `hsdp2` | 1.044, 1.032, 1.009 | 1.014, 1.014, 1.012 |

The VM's processors waited for other VMs during the first four rows: for 0.3, 6 and 0.3 s in the rounds before, and 66, 0.3 and 23 s in those after.
That may explain the slow third round, but the first waited longer and was not slow. `many-tensors` gained about 20 ms in the other two.

A first try of `hsdp2`, with 12 steps, was stopped at our limit of 130 s in all six runs. With 8 steps it takes 101 to 110 s, so that limit was probably too short.

## Recoveries

"After" is e5032bf7. The three cases ran side by side, on separate cores. The VM's processors waited for 32 s in the third round of 8de7e19a, and for under 1 s in each other.

- **Kills and pauses** are `flaky.py --seeds 61`: nine kills, and seven pauses of 0.3 to 3 s. Three of each evicted a group in every run.
- **The replay** follows a kill of every process, 40 steps after a checkpoint. Four groups have a gradient of 4 MiB and steps of 1.07 s. The hosts' links have 25 Mbit/s, and Gloo has a second network of 2 Gbit/s.
- **The restart** follows such a kill of three groups, with 2 MiB, steps of 5.1 s and two steps to replay.

The last two use the model of `benchmarks/capped_links` under `spareline launch`, with their folders in memory. Their driver is not in the repository. The replay's warm-up passes are shortened.

| | 8de7e19a | After |
|---|---|---|
| Kills and pauses: share of plain DDP, in % | 90.3, 91.2, 87.7 | 90.3, 90.7, 89.9 |
| A kill is noticed, in ms | 55, 72, 67 | 58, 68, 65 |
| A pause is noticed, in ms | 307, 345, 322 | 345, 306, 298 |
| The others' stall at a pause's eviction, in ms | 535, 254, 510 | 535, 511, 502 |
| Replay: a step, in s | 0.872, 0.805, 0.805 | **0.116, 0.051, 0.052** |
| Replay: from the kill to the first new commit, in s | 46.1, 42.2, 43.4 | **26.1, 13.5, 11.5** |
| Restart: from the kill to the first new commit, in s | 28.5, 27.8, 29.4 | **40.0, 41.1, 40.0** |
| Restart: from the built model to that commit, in steps | 4.3, 4.3, 4.2 | **7.1, 6.9, 7.1** |

The restart loses its time before the state is loaded. That fits the three passes of the script's checks, which now run again when no worker has survived.
The first replay after the changes began 10 s after its restore, and the others 0.6 s after it. We do not know why.

## What this does not show

A connect is quick here, so an eviction is cheap, and a pause costs what it did. [The wait for a silent worker](waiting-for-a-silent-worker.md) matters where a connect takes seconds. Neither its gain nor its price there was timed again.
`faults.py` did not run.
