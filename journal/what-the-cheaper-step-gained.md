# What the cheaper step gained

`steps.py --steps 12 --turns 1`, with bbd3c4f0 (S) and 6f67e1ae (C) in turns on an otherwise idle VM with 32 AMD EPYC cores. Four shapes ran at a time, on eight cores each.
They shared a disk and the memory's bandwidth, so some are worse than they are alone: `hsdp2` at bbd3c4f0 gave 1.05 to 1.08 by itself.
Each cell has the ratio of the means to plain PyTorch, that of the medians, the added milliseconds, and the extra memory in gradients.

|shape|S1|S2|S3|C1|C2|C3|
|-|-|-|-|-|-|-|
|ddp4|1.068/1.063/109/2.20|1.058/1.051/94/2.19|1.059/1.064/95/2.20|1.025/1.023/41/2.21|1.025/1.019/41/2.22|1.018/1.018/29/2.22|
|link-bound|1.173/1.165/181/2.19|1.163/1.159/170/2.19|1.139/1.122/145/2.19|1.099/1.079/105/2.21|1.102/1.076/106/2.20|1.108/1.064/112/2.21|
|short|1.250/1.189/36/3.86|1.333/1.265/47/3.86|1.340/1.235/47/3.86|1.300/1.121/43/3.95|1.141/1.053/20/3.94|1.263/1.072/38/3.94|
|hsdp2|1.159/1.173/388/2.42|1.117/1.125/294/2.41|1.087/1.063/213/2.42|1.096/1.101/232/2.33|1.030/1.021/75/2.27|1.024/1.011/59/2.32|
|launch-bound|1.239/1.222/202/2.43|1.280/1.459/202/2.42|1.363/1.389/209/2.42|1.007/1.064/7/2.41|1.291/1.331/212/2.44|1.186/1.334/112/2.44|
|slow-disk|1.515/1.524/1217/2.30|1.459/1.463/1119/2.21|1.450/1.447/1066/2.21|1.095/1.098/221/2.21|1.030/1.027/72/2.21|1.007/0.995/16/2.28|
|clipped|1.375/1.328/230/2.20|1.318/1.298/192/2.20|1.277/1.256/166/2.26|1.177/1.141/112/2.21|1.114/1.097/70/2.25|1.111/1.082/67/2.21|
|uneven|1.292/1.247/232/2.25|1.342/1.297/273/2.25|1.270/1.224/204/2.25|1.092/1.064/72/2.30|1.101/1.076/79/2.35|1.100/1.075/79/2.30|
|many-tensors|1.323/1.340/376/2.56|1.228/1.209/271/2.54|1.263/1.213/303/2.59|1.033/1.028/40/2.63|1.039/1.024/46/2.62|1.046/1.037/53/2.60|
|accumulated|1.057/1.033/69/1.28|1.129/1.113/152/1.30|1.103/1.092/120/1.30|1.013/1.037/16/1.28|0.998/0.995/-2/1.26|1.012/0.999/14/1.32|
|ddp4 --noisy|1.069/1.066/110/2.20|1.062/1.052/100/2.20|1.067/1.069/107/2.20|1.034/1.027/56/2.23|1.035/1.031/55/2.22|1.022/1.020/36/2.22|
|link-bound --noisy|1.162/1.138/166/2.22|1.230/1.179/232/2.19|1.195/1.157/200/2.19|1.097/1.056/100/2.24|1.119/1.063/120/2.24|1.088/1.046/91/2.24|
|short --noisy|1.431/1.319/56/4.10|ERROR|1.505/1.322/67/3.89|1.422/1.271/62/4.06|1.353/1.284/49/4.03|ERROR|
|uneven --noisy|1.314/1.262/242/2.26|1.308/1.241/240/2.26|1.327/1.282/252/2.31|1.090/1.076/71/2.35|1.106/1.095/81/2.32|1.074/1.051/57/2.36|

**The two errors** were failed checks of the weights, one on each commit, whose details were not kept. The benchmark's own noise explains them: in one process without Spareline it crossed the limit of 1% in 3 of 40 runs,
and here in 2 of 24. One lost batch moves the weights by 31% or more. The noise is now a tenth as large, and the limit is the same.

**In between.** fc0cbd87 had the cheap check of edits, wider digests and an update that reads the staged sum. f399ea9b added the native passes, the prepared update and digests on an idle core.
The two ran in turns, in the same way. Each change by itself was timed only on a busy machine, and its own entry has that.

| Shape | fc0cbd87 | f399ea9b |
|---|---|---|
| `ddp4` | 1.059, 1.060, 1.061 | 1.026, 1.033, 1.046 |
| `clipped` | 1.45, 1.26, 1.22 | 1.20, 1.17, 1.23 |
| `uneven` | 1.20, 1.24, 1.19 | 1.18, 1.12, 1.16 |
| `many-tensors` | 1.12, 1.13, 1.11 | 1.10, 1.08, 1.11 |
| `short`, added | 44, 45, 39 ms | 25, 27, 27 ms |

**What is left.** In `short` the median step is at 1.05 to 1.12 and the mean at 1.14 to 1.30, so a few stalls cost more than all other steps. One of about 120 ms was seen in `before_step` of the body's checks.
Another candidate is the save, whose second copy also crosses the link of `link-bound`. `clipped` and `uneven` still pay for the digest before the vote, and for the tail after the last bucket.
With noisy kernels the backend's all-reduce gains about two points in the median of `link-bound`, but seems to lose in `short`, whose median is 1.27.
The two reductions were not timed side by side with the same kernels, and the trainers were not timed on an idle machine.

**Checks of 6f67e1ae.** The simulator passed the seeds 20000..26000 and 8100000..8114000, and `kestrel.toml` passed through leads.
The promise check held in two fresh seeds of each of seven families, beside a build: the default, `machines`, `run`, `launch`, `losses`, `restores` and `rollbacks`, from 921000, 922000 and so on. None of them exercised D87 or D88.

## After the one-pass update and the new buckets

bbd3c4f0 (old) and 6facf8b5 (new) in turns, with `steps.py --steps 12 --turns 1`, four shapes at a time on an idle VM with 32 AMD EPYC cores.
Each cell has the ratio of the means, that of the medians, the added milliseconds, and the extra memory in gradients.

|shape|old 1|old 2|old 3|new 1|new 2|new 3|
|-|-|-|-|-|-|-|
|ddp4|1.062/1.054/100/2.21|1.076/1.068/123/2.20|1.070/1.066/112/2.20|1.005/0.999/8/2.23|1.005/1.008/8/2.24|1.003/0.998/4/2.23|
|hsdp2|cut off|cut off|1.125/1.119/301/2.41|1.023/1.024/57/2.33|1.006/1.012/14/2.35|1.017/1.010/41/2.29|
|link-bound|1.169/1.165/178/2.19|1.183/1.162/190/2.19|1.227/1.169/230/2.19|1.096/1.103/99/2.23|1.099/1.102/101/2.23|1.101/1.097/104/2.23|
|launch-bound|0.979/1.012/-20/2.42|1.287/1.328/187/2.37|1.570/1.618/342/2.42|1.281/1.254/164/2.48|1.102/1.107/63/2.45|1.065/1.051/39/2.51|
|short|1.390/1.251/55/4.00|1.362/1.306/49/4.12|1.335/1.217/45/4.12|1.176/1.087/24/4.15|1.076/1.064/10/4.14|1.098/1.068/13/4.14|
|clipped|1.316/1.317/198/2.22|1.277/1.255/171/2.25|1.298/1.288/184/2.28|1.034/1.031/21/2.19|1.029/1.016/18/2.20|1.017/1.014/10/2.20|
|uneven|1.303/1.275/238/2.30|1.280/1.245/219/2.29|1.298/1.234/235/2.26|1.035/1.015/28/2.17|1.024/1.023/19/2.16|1.059/1.047/45/2.17|
|many-tensors|1.271/1.271/316/2.56|1.272/1.260/316/2.56|1.280/1.237/327/2.57|1.024/0.995/28/2.62|1.064/1.034/73/2.63|1.031/1.001/36/2.63|
|short --noisy|1.344/1.269/48/3.86|1.291/1.213/41/3.87|1.293/1.220/42/3.87|1.054/1.034/8/4.17|1.056/1.027/8/4.18|1.097/1.076/14/4.17|

Our limit of 150 s cut two old runs of `hsdp2` off. Plain PyTorch's own `launch-bound` took 583 to 961 ms, so that row shows little.
`link-bound` has gained nothing since 6f67e1ae, although single runs on the way gave 1.07 and 1.08. Its median step has even risen, from 1.07 to 1.10, and we have not traced that.
