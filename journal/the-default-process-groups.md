# The default process groups, and what a restart waits for

[Native groups](native-process-groups.md) make a collective cheaper and a fault dearer than proxies do. Proxies were the default, because the two had not been compared.

## What each costs

One rank of FSDP2 on Gloo is killed, in groups of two ranks beside a spare (`benchmarks/process_groups.py`). The modes took turns on four cores of a busy machine.

| Groups | Mode | Step, in ms | Longest gap between commits, in s | Until all groups commit again, in s |
|---|---|--:|--:|--:|
| 2 | Proxy | 76, 67 | 0.22, 0.25 | 1.5, 1.4 |
| 2 | Native | 72, 69 | 0.14, 0.16 | 2.7, 2.8 |
| 4 | Proxy | 111, 111 | 0.18, 0.22 | 2.2, 2.3 |
| 4 | Native | 93, 120 | 0.18, 0.23 | 3.9, 4.5 |
| 6 | Proxy | 433 | 0.68 | 8.5 |
| 6 | Native | 457 | 0.74 | 14.5 |

So on CPUs native groups gain nothing that we can measure, and the broken group is out twice as long. On a GPU the host's time for a collective matters: about 16 µs over plain PyTorch's, against 130 µs for a proxy, on the fake GPU.
These shares are **projected** from that by `spareline plan`, for 48 groups of 512. They assume that a GPU waits for a tenth of the host's time, and that a process starts in 60 s. No fast kernel is counted.

| Run | Proxy | Native |
|---|--:|--:|
| Default settings, 40 faults a day | 96.18% | 96.40% |
| `global_batch = "balanced"` | 95.91% | 96.02% |
| 200 faults a day | 94.37% | 94.36% |
| `global_batch = "constant"` | 82.49% | 81.60% |
| `min_groups = 48` | 89.98% | 87.58% |

## The rule

Native groups are the default where a step gains and a group's absence is cheap.

| Condition | Why |
|---|---|
| The script passes a GPU as `device_id` | Only a GPU gains. Without that argument a native group guesses its GPU, and would refuse scripts that work with proxies. |
| The run began with three groups or more | With two, a second fault during a restart costs a restore. |
| The batch is not constant | Every step would take two passes for as long as the restart does. |
| A launcher has started the process | Nothing else would start the mates again. |

`min_groups` belongs in that list, but it can be changed while a run lasts, and the old and new processes of a group would then choose differently. The manual names that case instead.
The gain is a fifth of a point, and rests on assumptions. Native groups have still not run on a real GPU.

## At 48 groups

    python benchmarks/process_groups.py --groups 48 --runs 1 --steps 8 --limit-s 200

A release build of 9f30dbf0 had an otherwise idle VM with 32 AMD EPYC cores for its 96 ranks. The modes took turns, and native groups went first in the second round. This benchmark does not check the weights.

| Three runs | Proxy | Native |
|---|---|---|
| Until all groups train, in s | 51, 43, 50 | 61, 56, 54 |
| Step, in ms | 245, 236, 254 | 247, 233, 250 |
| Longest gap between commits, in s | 0.45, 0.44, 0.46 | 0.53, 0.45, 0.48 |
| Until all groups commit again, in s | 3.7, 3.5, 4.1 | 6.8, 5.6, 6.0 |
| Batches lost | 13, 12, 14 | 23, 20, 21 |

**This supports proxies as the default on CPUs.** The step is the same, and a kill costs native groups 1.6 times as many batches.
It also supports one premise of the default on GPUs: the 47 other groups wait about as briefly in both modes. It says nothing about a GPU's gain, which remains a projection.

## One kind for a job

The last condition let a worker that was started by hand choose proxies beside a launcher's native groups, and the two kinds cannot form a group.

| Option | Verdict |
|---|---|
| Drop that condition | Nothing would start the mates of a worker that was started by hand. |
| Compare the kinds when a group meets | By then a native spare has had the leader end its healthy mates. |
| Make the kind a fact of the run | A later job could not choose anew, and stored runs lack the fact. |
| Send the choice with the script's digests, which the leader compares with those of the live hosts | Chosen. The odd worker is refused before it has a slot. |

A worker says "proxies", "native" or "by the run", because it learns the number of groups only after it has joined. So a mixed start of a script that names its GPU is refused in a run of two groups too, where all would have had proxies. The error names the variable to set.

## Where a return's time goes

On 48 machines a killed worker's group of four [stayed out for 18.9 s](the-third-table.md#faults-at-48-groups), or 6.3 steps. The same benchmark with three groups of two took 4.7 steps of 1.8 s:

| Seconds after the kill | What has ended |
|--:|---|
| 0.5 | The spare machine has the whole group, and has built the model. No mate restarts, so both modes take the same time. |
| 2.3 | The warm-up pass |
| 4.0 | The checks of that pass, the digest of their inputs, and a full garbage collection |
| 4.2 | The state's copy |
| 4.7 | The step in flight |
| 6.5 | The trial |
| 8.3 | The group's first own batch |

Nothing waits in vain, but the third row is all processor time, which four ranks on a crowded machine compete for. A group that is ready a moment after a commit loses a whole step.
A part of that row was a mistake. Each of the model's 32 closures brought the values of all 32, so every new process hashed 1,024 tensors, or 256 MB in that benchmark. Each value is now described once.
A profile had shown 0.7 s there, and now shows next to nothing. The row took 1.7 and 1.9 s before, and 1.1 and 1.6 s in two later runs with two groups.
We have not run that change on 48 machines, so this explanation of the 19 s is an inference.

We also guessed that a waiting process's early imports change the key of the script's checks, so that a restarted group would run all of them again. The keys were equal.

## A kill in every four steps

Four groups of two ranks, three spares, steps of 2.3 s and eight kills keep 76% with proxies and 71% with native groups, in one run each and before the change above. The target was 88%.
With proxies a kill costs 3.8 batches: the one in flight, 1.8 until the commit after the warm-up pass and the copy, and one for the trial.

The target allows 1.9. But the batch in flight and any one pass before the group's own batch already cost 2, so it cannot be met while a new process is compared with an older one.
To let the warm-up pass serve as the trial would give about 85%. The state would have to come before that pass, and the group would fall behind while it compiles. We have not built that.

## Waits that were constants

| Case | Before | Now |
|---|---|---|
| A mate dies while it starts over, and no restart has been timed | It kept its slot for 60 s. A healthy mate that took longer lost it. | Three times its own last start, which each process reports, plus `stall_s` |
| A GPU hangs in a new process's set-up | `init_max_s` | Once all ranks have waited for three times the other groups' set-up, all start over. A rank's wait for its own GPU counts. |
| A host brings a hang back into a new set-up | `init_max_s`, if no mate was seen to wait | Three times the quickest peer, doubled for each of its failures |

We did not shorten the limit for every host, because a spare with a cold compiler cache rightly takes many times as long as its peers.

In seed 6800000920070 ranks of a broken group had a SIGTERM, and held the only sums for a replay whose quorum needed their slots. They can neither start over nor leave, so the run waits until their notice is over.
That keeps a committed step. The simulator now allows that wait, as it does before a last save.
