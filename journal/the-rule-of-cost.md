# The rule of cost

2027-01-10

**The problem.** Fixed thresholds decided who was evicted, and they erred on both sides. A machine had to be late by a quarter of a pass in five steps in a row, and its loader did not count, so a slow one kept its slot beside an idle spare.
Meanwhile a delay of an eighth of a step evicted a group, although two new communicators then stalled all groups for seconds.

## What the leader does now

It waits for a late group until that has cost as much as the eviction would, and keeps a slow machine until its delays have cost as much as a swap. That is the rule for renting skis, and it loses at most twice what hindsight would.
[The module's notes](../crates/coordinator/core/src/leader/faults/README.md#the-rule-of-cost) list the prices.

## Whose delay it is

A price alone is not enough. One collector pause can cost more than a swap, and the spare would pause as often.

| Option | Result |
|---|---|
| Swap once the delay that a machine *alone* has added exceeds the price | Not built. It is zero for two machines that are equally slow, and under noise every machine reaches any price in the end. |
| Five late steps in a row | The old rule. It misses bursts, and no threshold for "late" suits both quiet and noisy runs. |
| The mean lateness, against its standard deviation | Not built. Pauses and long batches have heavy tails, and one of them would decide. |
| **Bet that the machine bears more than its share of each delayed step** | Chosen. If the groups are alike the bet is fair, whatever the noise looks like. A verdict takes odds of 10,000 times the number of groups, and five steps at least. |

The bet runs at seven sizes of delay, from 3% of a step to two steps. With one size, the many steps that are a millisecond late would drown a machine that stalls for 10 s in one step of a hundred.
While no other machine has been as late, a step weighs as in a run of 16 groups. Otherwise a run of two would need 18 steps for any verdict.

## Slow links

An all-to-all ends on all hosts at once, and a slow sender's blocks arrive interleaved, so no time inside the exchange names it.

| Option | Result |
|---|---|
| TCP's counters for each socket | Not built. NCCL has none. |
| The test for dead ports, with a lower trigger | Not built. On NCCL it gives up the exchange and connects anew for each pair. |
| A timed message between pairs in every round | Not built. It would add about an eighth of an exchange to every step. |
| **The same, for four to eight rounds, once the exchange has run up a debt** | Chosen. It uses the lane's own connections, and a run without a fault pays for one series after each start. |

Each host puts its partner into the round's report, and a pair measures only if both name each other. So a host that has just joined cannot leave another waiting.

## What failed

- **The last vote counted in full.** The group that receives another's buffers then always looked slow, by 4.4 s a step on a narrow link. Now only the phases that depend on the machine count, and a link counts only if receivers name it.
- **Disks were compared with the median host**, which stores nothing if the sum is small. The two that write then looked slow. Now a wait for a disk counts only beyond twice the usual sync.
- **One debt for all sizes.** A single long batch paid the price, and a simulated clock that ran 1% fast supplied the evidence. Now a delay counts at each size for at most four times that size.
- **Five long batches on one group** got its host swapped. A run in which a batch has proved long now needs ten steps, as before.
- **`swap_min_s` also gated leaving a group out.** A host that was three times as slow then stayed for five more steps while its spare could not get the state.
- **Each slower spare became the measure for the next**, so two equally slow spares looked like slow data. The measure is now the best host that the slot has had.
- **That measure never aged.** Once a group's data had grown from 0.1 s late to 0.3 s, every successor was slower than the best host, and 400 steps had 20 swaps. The back-off now begins after four such successors. One alone would keep a truly better host waiting for minutes.
- **A cleared host that was brought home had no back-off.** It took turns with a spare from another domain, 10 times in 400 steps.
- **A group was left out for its slow disk**, although that disk held the only second copy of the sums. Steps then stopped being durable for as long as it was out. Now only a spare relieves such a disk.
- **The main group's logging looked like a slow machine.** Without a spare that group was left out, the next one took over the role and the delay, and so on. In the simulator, eight groups whose main one logged for 0.3 s in steps of 1 s committed 76% of their batches. Now the second such verdict clears the first host, and the delay moves nobody.

## What it gains

Real PyTorch on CPUs, with passes that sleep, in a development build. Each figure is one run on four cores of a busy machine, before and after. A share is of the same run's pace before the fault, and one spare is idle.

| Fault | Groups | Before | After |
|---|--:|--:|--:|
| A loader takes 3 s, in steps of 1.1 s | 4 | 28% | 99% |
| Passes take 22% longer | 8 | 85% | 100% |
| A link has half of its speed | 8 | 75% | 102% |
| A loader hangs | 3 | 68% | 100% |
| One pass is 1.5 s late, with NCCL's published times on the fake GPU | 4 | All stand for 6.6 s | 1.3 s |

## The price of a first swap

A swap in a sharded group lost 2.2 to 2.4 s where the leader expected 1 s. We had suspected the copy of the state. Samples of the spare's stack showed the group's warm-up pass instead, which runs after the hand-over while all other groups wait.
That pass is now in the price. With long passes the wait would also cost more than an eviction, and the detector would give the spare up as late. So the group then sits the pass out, at the cost of a second change. At first that held for a drain too. But a drain must keep its group in the step, and 11 of 150 simulator seeds with meetings of over 1.6 s broke that rule. So drains wait again.

| FSDP2 on CPUs, one run each | Price | Lost |
|---|--:|--:|
| 3 × 2 with passes of 1 s, before | 1.0 s | 2.2 s |
| The same, after | 1.9 s | 1.6 s |
| 4 × 2 with passes of 2.5 s: the group sits out three steps, and no step stalls | 2.5 s | 2.0 s |

## Behind a lead, and in small zones

A section's vote had the phases of its busiest rank only. Comparing a rank with its own past would miss one that was slow from the start, so the vote now has one number for each rank. The leader reads those for at most 13 groups.

A zone of two groups cannot tell the ends of its one path apart. Its hosts now also time paths to their partners in other zones, in every other round, and paths are compared only with their like. At first those requests went before the pairs of larger zones, which then found their own slow links late.
Both changes are tested only with modelled times.

## The targets

Real PyTorch on CPUs with passes that sleep, in a development build. Each figure is one run, and up to three runs shared three cores of a very busy machine. So the healthy pace itself moved by 10% or more, which explains shares over 100%.

| Target | Case | Result | What stands in the way |
|---|---|---|---|
| Back at 97% within 60 steps | A pass 22% longer, among 8; 20% longer, among 4 | 99%, swapped after 6 slow steps; 99%, after 13 | |
| | A loader of 3 s; a slow mount; a loader that hangs | 108%; 116%; 98% | |
| | A link at half speed | 82%, and 111% in a second run. Both swapped it, after 7 and 5 slow steps. | The first run shared its cores with the simulator's tests. We did not show that to be the cause. |
| | A disk that syncs in 300 ms | **95%** in the second half, and 98% overall, with no swap | The median step was 1% longer, and no machine stood out. |
| | Bursts; two slow machines; a slower spare | 98%; 99%; 97%, in the last 30 of 90 steps | |
| | Passes 30 ms longer, in steps of 0.6 s | Swapped after **86 steps** | It is barely over the 3% from which a step counts, and other work made the steps noisy. |
| For twice the price of a swap, here 1 s | Those passes, bursts and spares | 1.1 to 1.7 s | |
| | The link | 2.6 s and 1.9 s, as the leader counted them | The timing of paths takes four rounds before that count begins. |
| | The loader; the mount; a loader that stops for 8 s in every sixth step | **15 s; 12 s; 40 s** | A verdict takes five delayed steps. Four long batches in a row would look the same. |
| Without a fault, no slower than with evictions off | Pareto noise on all groups; 4% long batches | 77% and 76% of the calm pace, where waiting for all would keep 77% and 68%, by count | They had 8 and 10 evictions, which are cheap among five groups on Gloo. |
| | A delay that moves from group to group, with connects of 1.5 s | 28.4 against 31.8 batches a second. A second run had 30.0 against 30.8, and no eviction. | The first run did not count its evictions. |
| | One pass 1.5 s late, on the fake GPU | All stand for 1.6 s | |
| | Workers that freeze for up to 6 s, simulated | **96.8 to 100%** | [An eviction at the end of a wait has paid twice.](waiting-for-a-silent-worker.md#what-stands-in-the-way) |
| Eight groups, one 30% slower, beat plain PyTorch | `many_machines` on loopback, over the 39 steps after the slowdown | 1,253 ms for a full batch, against 1,374 | |
| 48 machines with 0.1 s of compute keep 90% | | Not run on one machine | |
| 30 s with steps of 20 s | A lost machine; a hang in `on_step` | 0.6 s; 25.7 s | |
| | The main group hangs after `run.step()` | **40.8 s** | [A repeat takes two passes.](waiting-for-a-silent-worker.md#a-main-group-that-hangs-after-its-step) |

## The link that kept 82%

That run's logs are gone, so its cause is not proved. In a third run on saturated cores, steps took 1.48 s, and 1.9 s with the slow link: 78%. The swap came after 13 such steps, of which the leader had counted five, and the run then kept 101%.
So 82% is what a swap near the run's end would give, and the leader's count of seven steps does not rule that out.
With modelled times, noise does delay the finding. Among eight groups with a link at half speed, these of 60 runs had not named it after 15 and after 50 steps:

| Mean of the exponential noise on an exchange of 0.39 s, and half of that on a timed message | 15 steps | 50 steps |
|---|--:|--:|
| 0.02 s | 0 | 0 |
| 0.1 s | 11 | 10 |
| 0.2 s | 30 | 21 |

A series that names nobody makes the slower exchange the usual one, so no debt starts another. That is not fixed.

## What stands in the way

- A verdict takes five steps however long they are, so a very slow loader costs far more than twice the price. Fewer steps would not tell it from a few long batches.
- Delay that follows one group's data looks like a slow machine until one swap has shown otherwise. The swaps then come four times as far apart each time.
- If that group is the only late one and every spare is as slow, the leader takes the delay for the data's, and waits.
- Logging on the main group costs that group a few absences before the leader has seen a second main group for long enough. With an idle spare it is treated like the group's data.
- With two groups, the first five long pauses of a run fall on the same one once in sixteen runs. That costs one needless swap.
- A new leader has no prices until its first commit, and no evidence against any machine.
