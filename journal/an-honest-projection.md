# An honest projection

2027-01-10

**The problem.** The planner said that 48 groups of 512 keep 95.3% of plain PyTorch, or 97.5% with eight SSDs in a machine. It knew of dead machines, and of little else.
Runs on real machines had shown that the large losses are elsewhere: in the network's shape, in machines that are slow but alive, and in each change of the groups. Its disk, on the other hand, was a fourteenth of a real machine's.

**Nothing in the planner made a run faster or slower.** Every figure is a projection of commit 56557f39's behaviour, with the default seed, unless it says otherwise.

## From the old figure to the new

Each row adds one change to those above it.

| Change | Kind | Spareline | The best rival, with swaps of 20 s |
|---|---|--:|--:|
| The planner as it was | | 95.3% | 98.3% |
| Eight SSDs of 3.5 GB/s, and a save in every 100 steps as a run has by default | Input | 97.5% | |
| No pass hides a reconnect. The rival pays for borrowed spares too. | Model | 97.4% | 97.9% |
| The gradient is 1.6 TB, and not a third of the state | Input | 97.6% | |
| A step waits for the slowest of 24,576 workers: 55 ms in place of 26 | Model | 97.0% | |
| A tenth of the hooks' and the proxies' Python is not hidden: 24 ms | Model, with a guess | 96.6% | |
| The last sync, and stalled disks: 16 ms | Model | 96.3% | |
| Eight pods, oversubscribed 7 to 1, with zones: 56 ms | Model | 95.2% | |
| Four machines a day are 10% slower for an hour | Model, with a guess | 94.0% | 97.7% |
| A hundred delays a day, of 1 s on average | Model, with a guess | 93.6% | 97.6% |
| Eight warm-up passes | Model | 93.5% | |

With one SSD of 2 GB/s the result is also 93.5%. That is a coincidence of these sizes: the exchange in pods takes 264 ms, and so hides the 260 ms of the write. Without pods the commit would wait 52 ms longer.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The baseline in pods | Plain PyTorch adds up zone by zone, and keeps all links busy at once | Spareline's own stages for both. That would hide that the stages do not overlap on one communicator, which is most of the 56 ms. |
| What a rival does about a slow machine | It swaps that as soon as it has cost as much as a swap, and loses no work | It bears with it, as plain PyTorch does. Spareline would then gain a point on the rival by a rule that any system can adopt. |
| The slowest worker | An exponential tail | A normal one. Among 48 machines, half, 90% and the last had updated after 5.4, 10.5 and 18.4 ms. An exponential tail through the first two puts the last at 17.4 ms, and a normal one at 14.3. |
| How often the rival saves | At its best interval, every 13 s | In every step, as published. With a stall of 40 ms that is 0.3 points worse for the rival. |
| A preset's sources | A table in the code, beside the defaults' | Presets as plan files. Every value would have read "set by the plan". |

The tail's spread was taken from whole updates, which plain PyTorch also has, so charging all of it to Spareline is harsh. The rates of slow machines and of delays are guesses. We know of no source that gives either for each machine and day.

## Against real machines

The planner got the sizes, links and disks of [the first](the-first-table.md) and [the second table](the-second-table.md), and the step of the plain loop. Spareline's own costs kept their defaults, but for the hooks, which we scaled to 32 tensors.
The spread of the workers comes from the second table, so 10 ms of each projection are no independent check.

| ms that Spareline adds to a step | Projected | First table | Second table |
|---|--:|--:|--:|
| 48 × 1 | 98 | 55, 57, 44 | 93, 124 |
| 48 × 4 | 98 to 100 | 200 | 175 |
| Two sites, without zones | 2,558 | | 2,724 |
| Two sites, with zones | 194 | | 385, 674 |

The last row is a miss that we cannot explain, and we did not fit an input to it. The model has the exchange's tail at twice the plain loop's, where five to seven times were measured. At 48 × 4 the machines were short of processors, which the model does not know.

| Seconds | Projected | First table | Second table |
|---|--:|--:|--:|
| A kill at 48 × 1, beyond its limit | The connect: 1.5; 1.1 | 0.7 | 1.5, 2.2 |
| A kill at 48 × 4 | The connect: 6 | 6.1 | |
| A power cut at 48 × 1, until the first new step has ended | 22; 24 | 31.7 | 28.7 |
| A power cut at 48 × 4 | 26 | 44.6 | |

The connect is an input, so the kills check only that nothing hides it. Gloo connects during the pass, and so hid half of it once. NCCL connects at first use.
After a power cut the model lacks the connects and the repeated pass, and its replay is twice too quick. At one power cut in six weeks that is under 0.001%.

## What each planned change would gain

Each is one input, so that the planner can follow the code. These are changes to the default plan's 93.5%:

| Change | Input | Share |
|---|---|--:|
| The leader weighs an eviction, and swaps slow machines | `costs.weighs_evictions`, `costs.swaps_slow_hosts` | 95.0% |
| The remaining groups keep their connections, unless a fault strikes the last of 16 micro-batches | `costs.reconnect_fraction = 0.0625` | 93.9% |
| The gradient log syncs in 2 ms | `overhead.sync_s` | 93.8% |
| One warm-up pass | `costs.warmup_passes` | 93.6% |
| All four | | 95.5% |
| Between two sites, a stage waits only for its senders | `overhead.sparse_stages` | From 86.8% to 89.8% |

With all four, 64 × 2,048 would go from 79.9% to 86.7%, and 480 × 512 from 79.8% to 92.5%.
The goals of 99.1%, 96.6% and 97% stay out of reach even then. What stands in the way is the 185 to 240 ms in every step, of which the slowest worker's Python, the exchange in pods and the passes over the GPU's memory are the largest parts.

## What has changed in the code since

| Change | The input that follows it | 48 × 512 | 64 × 2,048 | 480 × 512 |
|---|---|--:|--:|--:|
| Commit 56557f39 | | 93.5% | 79.9% | 79.8% |
| The gradient log's ring, [sparse stages](only-partners.md) and one warm-up pass | `sync_s = 0.002`, `sparse_stages`, `warmup_passes = 1` | 93.8% | 80.4% | 80.1% |
| [The rule of cost](the-rule-of-cost.md) | `weighs_evictions`, `swaps_slow_hosts` | 95.2% | 85.8% | 89.4% |

The last gain is as uncertain as the guessed rates of slow machines and delays. A swap is charged as a crash, and assumed to find the right machine.
The 2 ms are those of the ring's prototype. Sparse stages also give a worker 17 partners in place of 47, but we left `reconnect_s` alone, since nobody has timed that on NCCL.
A constant batch now ignores zones, which takes it from 89.6% to 81.2%, before the rule of cost, in the default plan's pods, if the groups' numbers are unrelated to their pods.
