# Waiting for a silent worker

2027-01-10

**The problem.** At [192 groups](the-third-table.md#192-groups) the leader evicted nine workers that nobody had touched: six for 0.7 s of silence, one for a late abort and two for broken links. That took the share from 89% to 74%.
[The rule of cost](the-rule-of-cost.md) already waited seconds for a late worker. But silence, aborts and links kept their fixed limits, and a machine that stalls shows all three.

## The options

| Option | Verdict |
|---|---|
| Raise the heartbeat timeout with the price | Not built. That timeout is the unit of dozens of other limits, and of the hosts' wait for a lost leader. |
| Always wait for the price of an eviction | Not built. Every lost machine would cost twice as much, also on a cluster that never stalls. |
| Wait for the price, times the share of silent workers that came back | Not built. With stalls spread evenly up to twice the price, it would cost 19% more than either extreme, by calculation. |
| **Wait for as long as would have cost least over the latest 32 silences** | Chosen. "Evict at once" and "wait for every stall seen" are both candidates, so over that history it is no worse than either. |

The candidates are the old limit, the price, and 1.5 times each stall. A tie goes to the longest, so a leader without a history waits for the price. Workers that fall silent together are one silence.
While it is waited for, a worker counts as alive. Otherwise every part of the leader would have had to learn a new state: a silent participant.

A late abort, a worker that hears no leader and a mute link get the price itself, since their workers are known to be alive.

## Figures

`cargo run --release -p spareline-sim --example stalls` freezes a random worker 60 times, every 8 s on average, in steps of 1.5 s. A share is of the batches of the same run with no evictions. Each figure is one seed.

| Stalls | Groups × ranks | Connect | Before | After | Evictions, before and after |
|---|--:|--:|--:|--:|--:|
| 0.4 to 1.5 s | 24 × 1 | 0.1 s | 99.6% | 100.2% | 34, 21 |
| | 24 × 1 | 1.5 s | 77.3% | 99.6% | 40, 0 |
| | 8 × 4 | 1.5 s | 73.7% | 100.0% | 41, 0 |
| 0.2 to 6 s | 24 × 1 | 0.1 s | 122.0% | 122.0% | 53, 53 |
| | 24 × 1 | 1.5 s | 87.1% | 98.0% | 57, 8 |
| | 8 × 4 | 1.5 s | 76.3% | 96.8% | 59, 5 |
| Pareto, from 0.4 s | 24 × 1 | 1.5 s | 83.1% | 98.1% | 40, 7 |
| | 8 × 4 | 1.5 s | 83.3% | 98.3% | 34, 6 |
| 1 s, or 15 s in a third | 24 × 1 | 1.5 s | 160% | 173% | 46, 23 |
| 15 s | 24 × 1 | 1.5 s | 947% | 942% | 59, 59 |

A machine that is lost afterwards is evicted after 0.3 to 1.4 s where stalls were long, as before. Where they were short it takes 3.1 to 3.6 s, and 8.5 s after stalls of up to 6 s.

We also stopped real PyTorch workers with SIGSTOP: five groups with passes of 0.3 s and a modelled connect of 1.5 s, and eight stalls of 0.5 to 2 s in 50 steps. Each figure is one run of a development build on four busy cores.

| | Before | After | With no evictions |
|---|--:|--:|--:|
| Batches a second | 8.26 | 9.92 | 9.98 |

A lost machine pays for this until the leader has seen one. With three PyTorch groups and passes of 20 s, a worker that was stopped for good 2 s before the end of its pass delayed the step by 18.1 s, and by 0.1 s before. With passes of 0.3 s it was 0.3 s, and 0.4 s before.

An older check compares a run with evictions and one without, one after the other, and had failed on a busy machine. When other work ended between its two runs, it gave 28 and 34 batches a second, before and after this change, although nobody was evicted.
Under a steady load it gave 34.0 and 33.9. So it can fail without any fault of the leader.

## What failed

- **A mute link got the whole price.** The round was then redone first, which restarted the pings, and a step of 16 s waited for over 30 s. That wait now ends at half of `reduce_s`.
- **Machines that fell silent together were evicted one by one**, since each eviction raised the price of the next. The first now ends the wait for all.
- **A lone group's price included its missed batches.** But a run at its quorum pauses, and misses none.
- **A worker does not count the time for which it was frozen.** A stall and then a hang would each have got 20 s. It also leaves out the 10 s after a read of `run.is_main`: with passes of 14 s, a main group that hung there was evicted 30 s after the other had finished.
  So the wait of the other groups counts, whatever the worker's clock says. That group is now evicted after 20 s.
- **A new leader began the wait anew**, and a step of 20 s was 45 s late. It now counts the step's age.
- **A pre-emption waited for a silent worker**, for up to 20 s of its notice of 30 s, where it had saved after 0.8 s. A participant's SIGTERM now ends the wait.

## Pings grew with the square of the groups

A worker whose exchange had lasted 0.7 s pinged every group of its lane, up to four times a second. At 192 groups that was every step, and 36,000 pairs of workers. It now pings its partners, which are about 25 there.
We found this by reading, and do not know how much of that run's processor time and of its two broken links it explains.

## The commit at 192 groups

The third table's 320 ms are mostly not the commit. The last exchange ended 272 ms after the median one, and the median worker began its update 48 ms after that.

| A development build, with steps of 1.5 s | 48 × 1 | 192 × 1 | 480 × 1 |
|---|--:|--:|--:|
| The leader's decisions, in cores (`spareline-leader-load --ranks 1`) | 0.01 | 0.05 | 0.08 |
| From the last vote to the announcement, with modelled links and disks | 2.0 ms | 2.8 ms | 3.9 ms |
| A real coordinator with simulated workers, in cores | | 0.27 | |

Nothing there grows faster than the groups. The real coordinator's profile is flat, and most of it is sockets. So a run of over 256 groups now has four heartbeats a second in place of ten, as a run of over 1,024 workers already had.
That gain is not measured: 480 simulated workers could not finish a step on the three cores that we had.

## The first lost machine

A leader without a history waited for the price. That was the wrong guess: lost machines are the commonest fault, and the guarantee had to be weakened for it.

| Option | Verdict |
|---|---|
| Wait only while the worker's kernel still acknowledges packets | Not built. A stalled virtual machine acknowledges nothing, and a process that is frozen for good does. |
| Hand the history on to the next leader | Not built. The run's first leader would still have none. |
| Always count one loss among the silences | Tried. With stalls of 0.2 to 6 s, the simulator's 8 × 4 run kept 91.6%, where it had kept 96.8%. |
| **Count that loss until four silences have been seen, and never wait beyond `heartbeat_max_s`** | Chosen. The price is no longer a candidate, so only a stall that was seen lengthens the wait. |

With three PyTorch groups and passes of 20 s, the worker that stops for good 2 s before the end of its pass delayed the step by 18.3 s before, and by 0.6 s now. An ordinary step there is 0.3 s over its pass.
In the simulator, with connects of 1.5 s, stalls of 0.4 to 1.5 s still evict nobody, and those of 0.2 to 6 s keep 98.7% at 24 × 1 and 96.8% at 8 × 4. A loss after those is evicted in 2.1 and 6.0 s. We did not repeat the other rows.

## A main group that hangs after its step

The wait for a late group left the time for a connect and an exchange. But the loss of a main group that has not finished its logging also costs passes: a deputy begins its own only then, and a repeat takes two.
The leader now evicts such a group in time for those, though never within 12.5 s of its update. Each figure is one run of three PyTorch groups, and says how late the step was.

| The hang follows a read of `run.is_main` | Pass | Before | After |
|---|--:|--:|--:|
| In `on_step` | 20 s | 30.8 s | 25.7 s |
| After `run.step()` | 13 s | 47.1 s | 28.8 s |
| After `run.step()` | 20 s | 40.6 s, with a repeat that skipped its sleep | 40.8 s, with one that did not |

The last row cannot reach 30 s by any deadline. The group is evicted the moment that the next one has its gradient. That one then needs a pass to get to the work, and another for the gradient that it has dropped.
Keeping the gradient would take a second gradient's memory. `run.on_takeover` saves the first of the two passes.

That clock at first evicted two kinds of healthy main groups in the simulator, both sharded and with passes of 7 s. One had an update of 15 s, like all others: waiting deputies have not reported how long theirs took.
The other left a declared block after 16 s of silence, and was evicted in the logging that followed. The clock now starts when a deputy has got through its update, and leaves 2.5 s after declared code.

## What stands in the way

- Where stalls last about as long as an eviction, the run is up to 3% slower than with no evictions. An eviction that comes at the end of a wait has paid twice, and only hindsight avoids that.
- A new leader has no history, so it evicts its first stalled worker, and up to four where stalls are nearly as long as an eviction. It has no prices until its first commit.
- A stall during the exchange counts against no machine, so one that stalls only there is never swapped.
