# Borrow spares by default, and repack where that is not allowed

2027-01-01

**Problem.** Kestrel has one spare in each domain of nine. With 40 faults a day and repairs of a
day, about 40 machines are down at any time, and two of them often share a domain. That group then
waits hours for a repair, which costs far more than any stall.

**Options**, projected by `spareline plan` with seeds 1 to 5: the mean share of fault-free
throughput, in percent. No row is a measurement; `docs/PLANNING.md` has the assumptions.

| Arguments | Borrow | Own spares, repacked | Own spares only | Rollback, borrowing |
|---|---|---|---|---|
| none | 99.92 | 98.1 | 95.7 | 53.0 |
| `--scale 10` | 99.72 | 99.1 | 95.7 | 1.6 |
| `--repair-hours 168` | 99.92 | 85.1 | 9.8 | 53.0 |
| `--spares-per-domain 0` | 97.83 | 88.7 | 1.5 | 51.9 |
| `--trace` (InfiniteHBD, 14.6 faults a day) | 99.98 | 98.2 | 94.0 | 80.9 |
| the same, `--faults-per-day 40` | 99.94 | 94.3 | 45.4 | 64.1 |

Borrowing won: it is the only policy that does not care how long repairs take, as long as the pool
lasts (its low point was 311 of 384, and 48 with repairs of a week). Repacking loses about one
group, since Kestrel nearly always has a broken domain and seldom more than eight. It is what
`borrow_spares = false` does; not repacking is never better, so a run cannot choose it.

**Against the aims**, as of that table. With the later rule for hangs and a fuller model, the default seed
now gives 99.93% for Kestrel, and 99.76% at ten times its size.

- *99.9% for Kestrel: met, narrowly*, at 99.92%. Resyncs cost 0.055 points (49 s for 94 GB at
  1.9 GB/s), and stalls 0.023. The planner first said 99.86%. Two things changed since, and only
  one of them is the product: the leader [waits less](how-long-to-wait.md). The other is the model,
  which had charged every fault a whole exchange, a second on the assumed 400 Gbit/s. A fence
  undoes only what has been exchanged so far, and most come while hosts compute. Drills agree: a
  kill stalls the others by about nothing in the median.
- *99% at ten times the size: met*, at 99.72% (99.10% before those changes). Most of the loss is
  stalls, as they stop every group and grow with the number of faults.
- *A restore in 5 minutes: met from the disks*, in 2.7 minutes at worst with a save every 10 steps.
  With a run's default of 100 steps it is over 10, nearly all replay. *Missed from the store alone*:
  8.7 minutes at an assumed 50 GB/s. It takes [a store of 120 GB/s](../docs/PLANNING.md).
- None of this counts the overhead of a step without faults. The 110 ms measured with all
  3,072 hosts on one machine would cost 2.2 points: nearly 30 times what the faults do.

**How placement decides.** It counts before it moves. With borrowing, the live hosts divided by a
group's size say how many groups can be whole; without, the blocks that each domain can form do.
The groups that need least are completed and the rest give up their hosts, to the same rank where
possible, so that they keep their state. Property tests compare the result with that bound. Hosts
move only to make a group whole, and never out of a whole one, so placement cannot oscillate.

**Surprises and mistakes.**

- The paper model put own spares only at 92%. The planner says 95.7%, and so does the sum by hand
  (a domain is broken while two of its machines are under repair), which is now a test.
- The real trace is kinder to borrowing than random faults at the same rate, and far harsher to
  own spares. Probably its bursts share one stall and its repeat offenders mostly fail as idle
  spares, while its long repairs pile up.
- We expected a killed host's group to miss two or three steps. In a drill it misses one.
- Placement leaves each lane a sound host, but a sound host may be a joiner without the state. The
  leader knows who holds it, and holds such moves back.
- Repacking has a price that the table hides: hosts of a broken group that it turns into spares
  stop following, so a lane has fewer live copies.
