# What an eviction and a return cost

2027-01-08

**Problem.** With a kill in every 20 steps, Spareline lost 12 to 14% of plain DDP's throughput, and torchft 6 to 10%. With a kill or a pause in every
seven steps it kept 74%. Nobody knew which part of a fault that came from.

We added `benchmarks/capped_links/flaky.py`, and `costs.py`, which splits each fault into its parts. For the finer ones we traced every task of every host.
Unless a figure says otherwise it is from six cores of a machine that was busy with other work, so it shows only what is large.

## The parts

Five groups of one host, a gradient of 16 MiB, links of 5 Gbit/s, and steps of 0.52 s.

| Part | Before | After | Floor | What changed |
|---|--:|--:|--:|---|
| Noticing a kill | 175 ms | the same | 1 ms | Nothing: see below. |
| Noticing a pause | 250 to 350 ms | the same | the timeout | |
| The eviction's entry, and the spare's | 10 to 15 ms | the same | 2 commits | |
| From a pause's eviction to a spare | 1,050 ms | 160 ms | 0 | A warm spare starts after one step of silence. |
| Keeping the survivors' gradients | 0 | 0 | 0 | |
| The new communicator | 15 to 45 ms | the same | a few round trips | |
| The redone exchange | 110 to 150 ms | the same | 40 ms | It was bound by the cores that the hosts shared. |
| The spare's start and its rendezvous | 5 to 25 ms | the same | 0 | |
| The resync | 380 to 430 ms | 240 to 400 ms | 80 ms | Pieces leave during the copy. |
| **The others' wait** for the last sum | 100 ms | 3 to 9 ms | 0 | It comes during the exchange. |
| **Their** second pass | 450 ms | 0 | 0 | Every return is a trial, which costs one batch. |
| **Their** second exchange | 180 ms | 0 | 0 | A trial's round is an ordinary one. |

The step of a return took 1,250 ms, and now usually takes 0 to 60 ms more than any other.

## The totals

Every run's weights were checked. "Alone" is a VM with 32 cores that ran both benchmarks side by side. Its host was busy: in four of its six runs the cores waited for 25 to 62 s in all. A limit of 75 s
cut off two runs of `faults.py` and four of `flaky.py`. torchft is the nightly of 2026-10-26, with a Gloo timeout of 0.75 s.

| Throughput lost in `faults.py` | Seed 61 | Seed 62 | Seed 63 |
|---|--:|--:|--:|
| Spareline and torchft at bbd3c4f0 | 11.9, 6.9% | 14.3, 9.7% | 12.0, 5.9% |
| Now, on six busy cores | 4.3, 10.9% | 1.810 and 1.868 s a step, and no usable baseline | 6.1, 8.8% |
| Now, alone | 3.2%, cut off | cut off, 8.7% | 6.8, 6.9% |

So we lose less than torchft in each pair, but half as much only in one. In the last run of seed 63 the median step lost 3 points, and the return stalled the others for 355 ms.
That resync ended just before a commit, so we infer that its last sum had hardly begun.

| `flaky.py` | Share of plain DDP | Floor, with trials | Lost in batches | In stalls | In the median step |
|---|--:|--:|--:|--:|--:|
| Before, on six busy cores: seed 1, 10 faults, a development build | 80.0% | 96.5% | 2.2% | 9.1% | 10.1% |
| Now, there: seed 1, 16 faults | 83.0% | 94.8% | 2.8% | 3.6% | 11.4% |
| Seed 2 | 84.2% | 96.6% | 3.1% | 2.0% | 11.3% |
| Now, alone: seed 5, 8 faults | 89.4% | 95.3% | 5.0% | 2.5% | 3.5% |
| Seed 6, in which a group waited for a spare | 84.2% | 91.0% | 7.7% | 4.8% | 4.2% |

Alone, a kill was noticed after 60 to 105 ms, and a resync of 48 MiB took 210 to 220 ms. The target of 90%, or 3 points from the floor, is missed. The faults cost 2 to 3 points more than the floor, and the step
without a fault the other 4.

## On an idle machine

Those totals were noisy and had gaps, so bbd3c4f0 (old) and b8453aaa (new) took turns on an idle VM with 32 AMD EPYC cores and PyTorch 2.16.0.
Both ran the new scripts: `faults.py` on 18 cores, beside `flaky.py` with 16 faults on 14. Each seed ran once, every run is shown, and every check of the weights passed.
The cores waited for their host for under 0.6 s in each run, except for 3.7 s in the old commit's seed 63. Later commits changed the training loop and the leader, and were not timed.

    python benchmarks/capped_links/faults.py --parts spareline torchft --buckets 4 --kills 1 --gloo-timeouts 0.75 --seed 61
    python benchmarks/capped_links/flaky.py --seeds 61

| `faults.py`, seeds 61, 62, 63 | Old | New | torchft |
|---|---|---|---|
| Share of plain DDP, % | 87.2, 85.6, 86.3 | 99.4, 99.3, 99.6 | 93.0, 93.3, 93.4 |
| Plain DDP's step, s | 1.663, 1.660, 1.644 | 1.651, 1.671, 1.654 | as for New |
| Time for a step's batches, s | 1.906, 1.939, 1.904 | 1.661, 1.683, 1.660 | 1.775, 1.792, 1.770 |
| Median step, s | 1.751, 1.768, 1.753 | 1.627, 1.626, 1.630 | 1.661, 1.655, 1.663 |
| Lost against that median, % | 8.1, 8.8, 7.9 | 2.0, 3.4, 1.8 | 6.4, 7.6, 6.0 |
| Longest step, s | 4.19, 4.17, 4.18 | 1.68, 2.08, 1.82 | 3.57, 4.11, 3.60 |
| Batches left out | 2, 2, 2 | 3, 3, 2 | 1, 1, 1 |
| Noticing, ms | 67, 87, 94 | 88, 75, 66 | |
| The resync, ms | 1,858, 1,725, 1,167 | 1,229, 1,685, 959 | |
| The eviction's stall, ms | 0, 430, -4 | 11, 462, 1 | |
| The return's stall, ms | 2,451, 2,397, 2,423 | 32, 18, 193 | |

The target of half of torchft's loss is met in each seed. The first row flatters us, since our median step is 1.4 to 2.7% faster than DDP's, probably by our own pass for clipping and Adam, which a GPU lacks.
The target also holds against each system's own median step. torchft ran last, mostly after `flaky.py` had ended, so it had the quietest machine.

| `flaky.py`, seeds 61, 62, 63 | Old | New |
|---|---|---|
| Share of plain DDP, % | 79.0, 72.2, 79.0 | 90.6, 84.5, 93.6 |
| The floor, % | 96.6, 94.3, 99.0 | 96.9, 94.3, 99.0 |
| The floor with trials, % | 95.5, 92.2, 97.9 | 95.9, 92.2, 97.9 |
| Lost in batches, % | 3.6, 6.2, 3.3 | 3.4, 7.4, 2.8 |
| In stalls, % | 8.9, 12.5, 8.3 | 3.2, 5.6, 2.1 |
| In the median step, % | 10.0, 12.1, 10.8 | 3.1, 3.2, 1.7 |
| Kills that evicted a group | 5, 4, 2 | 5, 5, 3 |
| Their eviction's mean stall, ms | -6, 42, 0 | 10, 51, 14 |
| Their return's, ms | 625, 591, 635 | 30, 34, 59 |
| Pauses that evicted a group | 2, 6, 4 | 2, 6, 3 |
| Noticing them, ms | 356, 321, 306 | 326, 300, 285 |
| Their eviction's mean stall, ms | 211, 241, 188 | 614, 365, 181 |
| Their return's, ms | 665, 676, 541 | 61, 40, 53 |

Seed 62 misses the target of 90%, or 3 points from the floor. The lost batches are within a point of the floor with trials. The largest loss above it is in stalls, and 2.3, 4.0 and 1.0 points
of those are the steps in which a paused worker is evicted. **That stall has grown in two seeds of three.** We have not traced why.

## The last sum

The commit that admits a group is of a step whose sum that group lacks. It fetched the sum afterwards, and so began its pass late.

| Option | Cost of a return, in steps |
|---|---|
| Fetch it after the commit | The download, which is 0.17 with 64 MiB at 2 Gbit/s |
| Take part in one exchange without a pass | One batch: 0.125 with eight groups |
| Let the trial's result come late | Nothing in that step, but the group stays as late in the next |
| **Receive it while the exchange makes it** | About nothing. Each of N senders has 1/(2N - 2) more to send in that step. |

A block that leaves before the commit is a guess, as an early bucket is. We first meant the standby to ask after the commit for whatever it lacked. But a guess that is
still in a queue looks missing, so a slow link would have carried the sum twice. The request therefore comes first, and the source completes its own answer.
It sends checksums and not only a word that all was right, because a broken connection can leave the standby with an older guess.

Where the exchange begins only after the pass and fills the links, as in the simulated workload, this only moves the wait into the step before. So a standby that the
leader keeps out asks early in two steps and no more.

## A trial is no round of checks

We expected trials to remove the second pass at no cost. But a round with any check exchanged nothing. The leader closed it with an entry, and the whole exchange followed, with no
pass to hide it: 0.47 s of a step of 1.7 s in `faults.py`. Now a round whose checkers are all on trial exchanges and votes, and its commit says who has passed.
Any other entry is still preceded by the old one, so that no rare path had to change. Over Gloo the host on trial reduces its blocks beside its own pass, with the native passes.
A GPU overlaps nothing in the first round of any generation, so there a return still costs one exchange.

## Who gets the slots

The log counted a host's failures, but only used them to order the spares. A rank that froze again and again kept its slot. A bad machine that was kept idle
gathered no further count, so it looked as good as one that had failed once.

The leader now counts a spare's crashes and freezes too. A holder with three recent failures makes way for a spare with at most half as many, without leaving
the run for more than a trial. The spares of a machine on which three hosts have failed at different times are the last choice. Its healthy holders stay, since a whole machine's worth of resyncs
would cost more than the next fault.

Our first version counted most failures twice. A dead holder becomes a spare within 15 ms, and the next poll then saw a spare that had just gone.

## The resync

`rejoin.py --shapes large` copies 2 GB over a link of 10 Gbit/s, with TLS. The time runs from the slot to the verified state, and a plain TCP copy goes into warm memory.

| | Share of the TCP copy |
|---|--:|
| Two chunks of 16 MiB in flight, on the host's one thread | 62, 69% |
| A window of 64 MiB, and the connections on the lanes' threads | 79, 87% |

We did not measure those two changes apart. Two chunks that share a link end together, and the link then idles for a round trip. Against a copy into *fresh* memory the first row had seemed to be 95%.
A small state is bound by its first round trips, each with a TLS handshake: 48 MiB came at 15% of the copy. So the window now opens at one sum's worth, which we did not time by itself.

**Memory.** The source of one tensor of 2.1 GB needed two copies of it. By our reading, the receiver heard nothing while the first was being made, timed out after 3 s, and asked again. Pieces now leave
during the copy, and a chunk above half the window is fetched alone.

| State | Peak in training | Source, before and after | Receiver, before and after |
|---|--:|--:|--:|
| One frozen tensor of 2.1 GB | 4.8 GB, at the start | 6.9, at most 4.8 GB | at most 4.8 GB |
| 1.8 GB under AdamW, in chunks of 0.11 GB | 4.2 GB | 4.9, 4.3 GB | 6.1, 5.0 GB |

The receiver also holds the sums with which it brings its chunks up to date, which are 0.6 GB each in the second row. Without them the sources would have to stop.

## What we left

- **A kill is noticed late because of the kernel.** It frees a process's memory before it closes the sockets. That took 1 ms for a bare Python, 119 ms after `import torch`, and
  over 350 ms with 2 GB, where the heartbeats' timeout comes first. A child that shares the address space would put the freeing off, but a restarted process could then find its GPU still taken.
  A thread with a table of descriptors of its own would close the connection at once, at the price of descriptors that mean different things on different threads. With steps of seconds neither gains anything.
- **A spare that follows the run** would save the resync, or about 0.8 of the 2.8 batches that a fault costs. It only works for one rank, and loads the links in every step.
- **Putting off an admission** whose last sum has hardly begun would trade that wait for one batch: 0.2 s against up to 0.36 s with eight groups, and more with more. The leader would have to hear how much of the sum has come.
- **Admitting a group in mid-step** pays only in the first 1/N of a step, and gains 1/(2N²) of a step on average.
- **A lone group on a very narrow link** ([seeds-f2](bugs/a-return-over-a-slow-link-is-late.md), [stalls-e3](bugs/a-last-sum-takes-too-long-to-fetch.md)). We tried one rule for both: it waits for a standby for one
  usual exchange and `late_max_s`. The step was still over 30 s late, and at 80 kbit/s the other group was no longer back within five steps. An early sum does not help, since a lone group's link is the limit.
