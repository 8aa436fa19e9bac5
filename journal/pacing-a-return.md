# Pacing the run for a return

2027-01-10

**Problem.** One kill could keep a group out for the rest of the run, at "resyncs 0%" and without a warning. A host that resyncs in chunks
could hold back only three sums. It gave up any chunk that took longer, and asked for it again. So it never finished in three situations:

- The state comes in one piece, as with an EMA or a collective update, and needs more than three steps.
- One tensor does, such as a frozen table of 300 MB.
- A gradient takes longer than a step on the hosts' own network, and one transfer over the fast network has been too slow.

The answers to its abandoned requests also stayed queued on the sources, each of which grew by 40 gradients.

## Options

| Option | Verdict |
|---|---|
| Keep a chunk that no update changes, and cut large tensors by rows | Each cures one situation, and needs to know what the script's update does. Not built. |
| Hold the run for the copy | It stops commits for as long as the copy takes, which has no bound. |
| Spill the sums to a disk | It cures the first two situations, but a link that is slower than the run never catches up. Not built. |
| Have every participant delay its vote, as a lone group does | Each would need every standby's signal, and the detector would take the wait for a late group. |
| **The host says how far the run may get ahead, and the leader delays the commit** | Chosen. The leader already knows the step's budget, and whether anything else keeps the group out. |

## The rule

A returning host may hold twice as many bytes of sums as it has received of an unfinished chunk. That needs no knowledge of the chunk's size.
If the chunk gets a third of the link, the limit is never reached and nobody waits. Otherwise each commit waits until the link has carried that step's
sum and half as many bytes of state. A whole state must then gain a step in each step, so catching up takes no more steps than the copy did.

A wait is at most `late_max_s`, so the 30 s hold. A new leader counts from when it saw the step begin, since a fresh count made a gap of 40 s. To keep one bad link from slowing the run for good, a return has an allowance: six full waits, plus the time
of the group's absence divided by the number of groups. That is what the absence costs in any case. A return that has used its allowance gets no wait until it has earned as much again.

A transfer that takes too long is now tried once more, because a short dip of the network is the cheapest explanation. After that, the waits for
chunks are measured against a transfer's limit, and the group goes back to a transfer with twice the limit whenever they have cost as much.

## Results

PyTorch on CPUs, one kill, and capped links. Each figure is one run of a development build on four cores of a busy machine, and the weights were checked in all but the third row.
"Before" is commit 32029722, where "never" means that the group was still out when the watching ended.

| Situation | Before | Time to full strength | The copy alone | Longest step |
|---|---|--:|--:|--:|
| An EMA, and a copy of four steps | never | 14.9 s, 15.1 s | 6.0 s | 2.2 s |
| A collective update, and a copy of five steps | never | 29.9 s, 31.9 s | 11.2 s | 6.5 s |
| A frozen table of 300 MB at 1 Gbit/s | 92 s, and over 100 s | 10 s, 9 s | about 6 s | |
| A narrow network, and the fast one is slow for 6 s | never | 8.5 s, 8.6 s | 0.1 s, after the dip | 3.2 s |
| No transfers, and a gradient takes 1.2 steps | never | 30 s | about 4 s | 3.4 s |
| The same with an EMA, and 2.5 steps | not run | 87 s | about 11 s | 10.6 s |

In the last two rows no worker grew by more than 55 MiB, but the run had only 51% and 23% of its pace until the group was back. With four groups, that costs as much as the group's absence for one and for four and a half minutes.

In the first three rows the gradients share the link with the copy. In the simulator, with steps of 1 s and a state of three gradients in 24 chunks:

| One gradient on the link | Time to full strength | Steps | Longest step |
|--:|--:|--:|--:|
| 0.9 s | 21 s | 17 | 2.3 s |
| 1.2 s | 34 s | 22 | 2.7 s |
| 2 s | 57 s | 22 | 4.5 s |
| 5 s | 146 s | 23 | 11.5 s |
| 60 s | never, with a warning | | 21 s, once |

## What went wrong on the way

- Ranks that update together still missed each other, now over their sums and not their states. They now tell each other up to which step they could apply.
- A piece of a chunk can take longer than the 3 s for which a rank counted as fetching. Any sign of its source now counts.
- A lone group doubles its wait only for a host that keeps asking. So a host that follows one does not let old answers drain before it starts over.
- A source's queue for chunks had room for the layout's guess of the state, which leaves out an EMA. It now always takes the rest of a chunk that it has begun.

## What stays

The last sum must cross the link between two commits. So where a gradient needs `late_max_s` more than a step, only a transfer or a hold brings a group back. A state in one piece
comes from one source, whose link must also carry its share of the sums, so that limit is lower by about half. A lone group still waits by its own rule, in the host's `backpressure`.
