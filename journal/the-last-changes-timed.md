# The last changes, timed

2027-01-10

Release builds ran in turns with ddc3bae7, three times each, on VMs with 32 AMD EPYC cores, with PyTorch 2.16 over Gloo. Up to four cases ran side by side, on separate cores and one disk.
Every run with a figure ended with the weights of plain PyTorch. Each cell has the runs in their order, and a dash is a run that our time limit stopped. Commits after 51afbfe2 were not timed.

**A restart with long steps gains a step. A launch has gained nothing and may be 2 s slower, and a storm of kills may keep 2 points less. No step differs by more than its spread.**

## A step

    python benchmarks/capped_links/steps.py --noisy --turns 1 --steps 12 --shapes ddp4

Each shape had eight cores, and `hsdp2` had 8 steps. The VM's processors waited for other VMs for at most 5 s in a round.

| Step against plain PyTorch's | ddc3bae7 | 6bf7060e |
|---|---|---|
| `ddp4` | 1.002, 1.015, 1.013 | 1.008, 1.007, 1.015 |
| `hsdp2` | 1.001, 1.041, 1.035 | 1.039, 1.007, 1.008 |
| `many-tensors` | 1.023, 1.029, 1.049 | 1.036, 1.043, 1.035 |
| `many-tensors-16` | –, –, 1.034 | –, 1.092, 1.018 |

    python benchmarks/capped_links/zones.py --pods 3 --each 4 --round-trip-ms 10 --uplink-gbit 1 --gradient-mib 8 --systems direct zones --turns 1 --steps 12

| Step in ms, on twelve cores | ddc3bae7 | 6bf7060e |
|---|---|---|
| The plain loop | 3,459; 2,549; 3,542 | 4,066; 3,350; 3,294 |
| Spareline with zones | 3,185; 3,059; 3,451 | 3,520; 3,177; 3,363 |

That shape computes for 1 s, and its uplinks need under 0.2 s. So something else set the pace, perhaps the processes that delay the frames. It neither confirms nor refutes [the fewer hops](hops-after-the-last-pass.md).

## The final defaults

    python benchmarks/capped_links/steps.py --noisy --turns 1 --steps 12 --shapes short

Three shapes ran side by side, on eight cores each. The plain loop had each shape's stored bucket size, without a new sweep.

| Mean step in ms: plain, Spareline | ddc3bae7 | 51afbfe2 |
|---|---|---|
| `short` | 136.6, 261.5; 208.7, 184.3; 141.8, 162.9 | 135.1, 159.8; 135.3, 157.2; 139.3, 164.3 |
| Added | 125, -24, 21 | 25, 22, 25 |
| `link-bound` | 1,020.5, 1,141.8; 1,044.6, 1,126.6; 1,038.6, 1,132.0 | 1,011.8, 1,175.0; 1,014.7, 1,117.4; 1,036.6, 1,137.4 |
| Ratio | 1.119, 1.078, 1.090 | 1.161, 1.101, 1.097 |
| `slow-disk` | 2,655.9, –; 2,440.6, –; 2,395.7, – | 2,343.0, –; 2,288.5, 2,355.6; 2,429.4, – |
| Ratio | –, –, – | –, 1.029, – |
| The processors' wait for other VMs, in s | 40.7, 36.7, 0.4 | 31.6, 1.2, 0.3 |

Other VMs disturbed the first two rounds of ddc3bae7 and the first of 51afbfe2, so only the last pair compares the commits. It shows no gain.
`short` still misses its 6 ms, and `link-bound` its 1.03. `link-bound` was slower in each pair, but the ranges overlap.

The one run of `slow-disk` had passed its check when the limit stopped its cleanup. Only the fastest round could end in time, so it does not show that the target of 1.03 is met.

## Recoveries

The replay and the restart are [those of the last timing](steps-and-recoveries-timed-again.md#recoveries), on five and four cores. The two new cases use the same driver, which is not in the repository.

- **The launch** has 16 groups with noisy kernels, 2 MiB and passes of 3 s. It counts from the last built model to the first commit.
- **The storm** kills a worker in each of 30 steps of 2.1 s. Six groups and five spares share nine cores. Its share is of the run's own pace before the kills, and the ideal is 82.5%.

9f30dbf0 still had [the leads that were taken back](checks-beside-the-repeat.md#why-it-was-taken-back), so its launch and its restart are **not today's**. The launch had 14 cores.
The processors waited for under 1 s in each round of ddc3bae7, and for 9, 11 and 28 s in the others, which also held [the runs of 48 groups](the-default-process-groups.md#at-48-groups).

| | ddc3bae7 | 9f30dbf0 |
|---|---|---|
| Launch, in s | 15.7, 16.6, 15.1 | 8.5, 9.5, 10.2 |
| Its warm-up passes | 56, 58, 58 | 30, 30, 30 |
| Restart: from the kill to the first new commit, in s | 46.2, 46.6, 45.6 | 37.5, 37.7, 35.6 |
| Restart: from the built model, in steps | 7.0, 6.8, 7.0 | 5.2, 5.2, 5.2 |
| Replay: a step, in s | 0.051, 0.100, 0.053 | 0.053, 0.116, 0.053 |
| Replay: from the kill to the first new commit, in s | 18.8, 20.1, 18.8 | 17.5, **31.7**, 17.5 |
| Storm: share, in % | 53.8, 53.0, 57.5 | 51.3, 52.5, 54.7 |

The storm kept less in each pair, but the ranges overlap. We did not look for a commit.
The slow replay began 9 s after its restore. The last timing had one such run too, and we still do not know why.

6bf7060e is without the leads. These runs were beside the steps above, and the launch had twelve cores.

| | ddc3bae7 | 6bf7060e |
|---|---|---|
| Launch, in s | 13.1, 13.9, – | –, 15.8, 15.2 |
| Its warm-up passes | 54, 58, – | –, 56, 58 |
| Restart: from the kill to the first new commit, in s | 46.3, 48.0, 47.0 | **41.4, 41.7, 40.8** |
| Restart: from the built model, in steps | 6.9, 7.0, 7.1 | **6.1, 6.1, 6.1** |

The restart's target is 4 steps. The launch is slower in both of its runs, but no slower than ddc3bae7 was in the table before. Only the newer commit had `host_time.py` beside it.

## What failed

- **`slow-disk` has one figure in six runs.** Our limit of 135 s for both systems was too short, even on a quiet VM.
- **`link-bound` and `short` have no figure for 6bf7060e.** They came last in each round, and we had left them too little time: 48 s for both systems of `short`, whose plain step took 133 to 139 ms.
- **`host_time.py --steps 16` ran, but our filter dropped Spareline's lines.** Plain PyTorch's two ranks took 68 to 117 ms between two passes. So [the idle time](what-a-gpu-still-waits-for.md) is still that of a busy machine.
- A replay among many groups, which [the trees](a-replay-along-trees.md) are for, did not run.
