# Native process groups, and restarting a broken group

## The problem

Each process group of a script was a Python proxy, so that the healthy ranks of a group could outlive a lost one. That had two prices.
Whatever keeps a communicator or a peer's memory had to be refused, which rules out DeepEP, CUDA graphs over collectives and overlapped tensor parallelism. By their published speed-ups, those are worth 11 to 24% of throughput.
And each collective cost the host several times what it costs in plain PyTorch.

The other way is to leave the script's groups alone, and to start all processes of a broken group again. At 40 faults a day and 48 groups, a restart of one to five minutes costs 0.06 to 0.3%. Both shares are estimates.

## What was built

`init_process_group(process_groups="native")`. [The manual](../docs/PARALLELISM.md#native-process-groups) has the rules.

- A host reports whether its process is *tied* to its group's processes, and whether those ties are broken. The leader decides when a broken group starts over, because only it knows whether another host has the state. The host's Rust thread then ends the process, so a trainer that is stuck in a kernel need not help.
- Spareline's own two collectives in each step still go through a proxy. So the ranks agree on a pass in a call that can be aborted, and the probe of GPUs and paths works as before.

## Measurements

All were taken on four cores of a machine that other jobs kept busy. The GPU is the fake one, whose launches cost less than a driver's.

The host's CPU time for one all-reduce of 64 floats, in µs, as the first decile of 1,100 calls from 20 modules deep:

| | Synchronous | Asynchronous, with its wait | Functional |
|---|--:|--:|--:|
| Plain PyTorch, four runs | 16 to 17 | 17 to 20 | 41 to 48 |
| Native, two runs | 31, 34 | 33, 45 | 65, 89 |
| Proxy, one run | 145 | 171 | 365 |

So a native collective is not free: the two hooks and the event add 15 to 17 µs to a synchronous one.

One rank of FSDP2 on Gloo is killed, beside one spare (`benchmarks/process_groups.py`). Each figure is one run, and the modes took turns:

| Groups of two ranks | Mode | Step, in ms | Longest gap between commits, in s | Until all groups commit again, in s |
|---|---|--:|--:|--:|
| 2 | Proxy | 63, 67, 64 | 0.30, 0.28, 0.26 | 2.1, 1.9, 1.8 |
| 2 | Native | 79, 54, 65 | 1.03, 0.16, 0.14 | 7.9, 6.4, 6.6 |
| 4 | Proxy | 162, 147 | 0.34, 0.30 | 3.6, 3.3 |
| 4 | Native | 158, 131 | 0.29, 0.33 | 11.7, 11.9 |

The other groups are held up about equally long. The broken group is out three to four times as long, since its mates begin the script again, with its imports and all of its warm-up passes.

## Options and wrong turns

| Question | Tried or considered | Chosen, and why |
|---|---|---|
| How to free a stuck mate | Abort its NCCL communicators, and let it leave the pass | Never abort, and end the process. An aborted kernel leaves garbage, against which the proxy has to guard every `item()`. That guard is off in this mode. |
| When to restart | At every new version of the group | Only if a process has changed, a pass was broken off, or the ranks have made different calls. A late or paused group would otherwise pay a restart each time. Each rank keeps a sum over its calls, and the sums cancel exactly if every call was matched. |
| How the checks see collectives | A dispatch mode, or a Python kernel on every `c10d` operator | PyTorch's hooks, which also see calls from C++. They do not show the kind of a reduction, so a wrapper looks at reductions of gradients, and a Python kernel exists only during the warm-up pass that falsifies results. The hooks are why the mode needs PyTorch 2.16. |
| Who waits for whom on a GPU | Poll only the latest collective: 9 µs over plain PyTorch | An event before each collective: 15 µs. The CPU runs ahead, so without the event a slow GPU has an unfinished collective just as its mates do. |
| Who waits on Gloo | Poll the latest collective | Also wrap `Work.wait`. Gloo's reduce-scatter never says that it has completed, so every rank of FSDP2 seemed to wait for good, and the wrong rank was named as slow. |
| Why a `for` loop has ended | Wait a second for the leader to say that a mate has died | Ask whether the latest collective has failed. The wait would have made a rank with a bug of its own late, and its replacement would then have hidden the bug. |

The simulator and the fake GPU found these mistakes in the leader's rules. Mates were restarted at the moment that a frozen rank woke. A rank that was blamed for a long batch was taken for hung while it waited for its mates.
And with two groups a slow host was never swapped, because its spare could not get ready while the group trained.

## What is open

Proxies are still the default. The comparison at 48 groups, and on a quiet machine, has not been made, and nothing has run on several real GPUs.
[A later entry](graphs-and-fast-kernels.md) has the trainers, CUDA graphs, hangs inside libraries and the quicker restart.
