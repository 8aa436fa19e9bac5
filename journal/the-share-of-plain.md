# The planner answers the user's question

2027-01-01

**The problem.** `spareline plan` said that Kestrel keeps 99.93%, and the README repeated that as "faults cost 0.07%". A reviewer who
did the sum by hand came to 97%. Both were right. The planner's figure was a share of Spareline's own fault-free throughput, with any spare
in any slot, no warm-up, one network, and communicators that cost nothing. A user wants the share of plain PyTorch's.

Every figure here is a projection, from `spareline plan` with its default seed.

| What is counted | Kestrel | Ten times that |
|---|--:|--:|
| The old model's faults | 99.93% | 99.76% |
| With blocks, warm-ups, new communicators and a borrowed block's link (`--step-overhead-ms 0`) | 99.27% | 97.23% |
| With 170 ms on every step, as estimated before any tuning | 96.02% | 94.02% |
| A rival with asynchronous saves and a restart in two minutes | 92.31% | 51.17% |
| Saves that block, and a restart in ten minutes | 53.82% | 1.71% |

So 99% leaves about 14 ms for a step, and not the 50 that we had budgeted for a step and its faults together. At ten times the size
no overhead is small enough. Each fault then stalls every group for about five seconds, while NCCL connects anew when the group leaves and again
when it returns. That costs 2.3 points, and it rests on `reconnect_s`, which nobody has measured.

**The unit of placement.** We considered giving the real placement all 27,648 accelerators. But a block fails and moves as one, so placement gets
each block as one host, which is what it does itself with blocks. That keeps a projection at half a second. It ignores only that the healthy
rest of two broken blocks could form a new one, on a machine with several blocks.

**A wrong guess.** We expected the mix of faults to matter, since a machine takes eight spares and an accelerator one. With blocks of eight it does not matter
at all, because both take a machine. With blocks of one and a domain's own spares, it wins back only 0.4 points (97.82% against 98.21%, without the overhead).

**Borrowing is not free.** Placement never moves a block out of a whole group, so after the first borrowed block some group always has one, and the run is
synchronous. Every step then pays for the slower link, which we assume to be 20 ms. Borrowing still beats a domain's own spares, which cost 1.8 points, up to about 90 ms.

**The range.** One table lists every input with its source, and a best and a worst value where we are unsure. The range is two more
simulations, with all of those at one end. Drawing the inputs independently would give a narrower range, but we know no distribution for them,
and our errors probably point the same way. The same table validates a plan, and a test fails for a figure that is not in it.
