# Replayed steps that share a round

On [48 machines](the-third-table.md) a replayed step took 0.2 s, where its update takes 7 ms. We blamed the round of the log that each step needed.

**One commit now replays up to 32 steps. But that round was not the cause of the 0.2 s, which stays.** The cause is the links of the few machines that hold a small gradient.

## The design

| Option | Why not |
|---|---|
| Hosts run ahead of the log, and the log follows | After a fault the hosts are at different steps, all beyond the log's. Saves, resyncs and a step that must be computed again all need a state of exactly the log's step. |
| The log moves first, and hosts then stream the sums from the disks | A sum that turns out to be unreadable would need a second restore. |
| A fixed number of steps in each round | A round would wait for its last sum, and need limits of its own for that wait. |
| **A vote says how many later sums its host has, and the commit replays as many as all have** | Chosen. No host is ever ahead of the log, and nothing waits for a later sum. If links are the limit, rounds stay single and overlap the fetching, as before. |

Hosts hold at most 64 MiB of later sums, so a larger gradient still has a round of its own. A commit takes about 12 ms, beside which moving gigabytes to a GPU is long. To hide that round behind the next gather would cost a further copy of the gradient to the GPU.

- **Nobody votes on the states in between.** Each host compares them with the logged digests before it applies the next step, as a standby does. If a whole lane differs, the run halts and names the step. Otherwise the host that differs is evicted. Without the first rule, an edited script would get every host blamed, and the run would restore without end.
- **The last committed step keeps its own round**, as does a step without a stored sum or a logged digest, the step after a due checkpoint, and one beside a rewind.
- **So does every step while a group copies the state**, since that group fetches each sum from peers that keep only the last.

## What it gains

In the simulator, 48 groups replay 44 steps, and a coordinator's sync takes up to 30 ms. The times run from the replay's first round to its last commit. Both columns are the same build, and each is one seed.

| Gradient, and what a host can send | A round for each step | Shared rounds | Their number |
|---|--:|--:|--:|
| 64 KiB, 144 MB/s | 3.6 s | 2.4 s | 6 |
| 4 MiB, no limit | 3.6 s | 2.2 s | 5 |
| 4 MiB, 144 MB/s | 8.8 s | 8.7 s | 40 |

The last row has the 0.2 s. A stripe has at least 1 MiB and two holders, so each holder sends 24 MiB in every step, whether the gradient has 4 MiB or the benchmark's 8. That takes 175 ms.
Every group must also receive the whole gradient, which for 8 MiB takes 58 ms on the median link of those machines and 186 ms on the worst. So the limit there is not the update's 7 ms.
Readers could pass stripes on to each other. We have not built that: from 24 MiB on every host is a holder, and over NCCL the lane gathers.

On PyTorch, four groups replay 40 gradients of 4 MiB. The hosts' links have 25 Mbit/s, and Gloo has a second network of 2 Gbit/s. These are development builds on four cores of a busy machine, and every run ended with the weights of plain PyTorch.

| | A replayed step, in s |
|---|--:|
| Before: each worker fetches the whole gradient | 0.82, 0.82 |
| 8de7e19a, made to gather over Gloo | 0.090 |
| Gloo gathers if it has a network of its own, and steps share their rounds | 0.060, 0.054 |
| The limit, without the update | 0.017 |

The gather is an all-reduce, which moves 1.5 times those bytes. Such a Gloo also carries transfers now, so a returning group no longer depends on the narrow network.

## The other restarts and returns

All ran on four cores of the same busy machine.

| | At 32029722 | Now | Target |
|---|--:|--:|--:|
| Six groups and five spares, with a kill in every step of 2 s | 24% | 56% | 70% |
| The same with a kill in every second step | 72% | 80% | 85% |
| A resync of 4 GB against a TCP copy, over three joins | 59%, of 8 GB | 107%, with joins from 84 to 183% | 80% |
| A restore of 2 GB for each of two hosts, from files in memory | 42%, from a disk | 26%, 28% | 80% |
| A download of 2 GB from a folder in memory, against four plain copies | 46%, from MinIO | about 50% | 80% |
| From the model's being built to the first new commit after a power cut, in steps | 11 | 7.1 | 4 |

- **A kill costs two batches, and not one.** The spare's first step is its trial, which trains nothing. So the limits are 67% and 83%, below both targets. A trial is also lost when the group that it checks is killed, which happened to about a third of them in the first row. Spares were never short: a killed worker was one again after 8 s, of which 4 s were imports.
- **The resync's code has not changed.** Its figure depends on where in a step the join falls, as [before](earlier-benchmarks.md).
- **A restore moves 1.15 GB/s for each host**, which is what its cores can read, hash, install and digest. It meets the target on a disk that gives a host up to 1.4 GB/s.
- **A download now goes to the disk as it arrives**, and is hashed once. In turns, it took 1.95, 2.53 and 2.34 s before, and 1.65, 1.88 and 1.97 s after. Of those, 0.4 s are the hosts' start. The plain copies, which check nothing, took 0.8 to 1.0 s, and once 2.4.
- **The power cut** had 4.3 steps until [verdicts ended with their job](one-warm-up-pass.md#no-verdict-outlasts-its-job). It now has four warm-up passes, the comparison of the last step with the log, the repeat of what follows that step, and the new step.

## What was left

Nothing predicts that a transfer will time out. A state that is too large for one is mostly frozen, so the exchange of its small gradient shows no rate. Only the transfer's own progress could, and receivers do not report that.
