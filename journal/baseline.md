# The baseline, and where the time went

2027-01-01

The tag `baseline` is commit `db2d274c53f6e770c43f2dfbea4c2335491f4b4b`: the first that ran
`scenarios/main.toml` from start to finish, before any tuning. Its figures, beside later ones,
are in [the earlier benchmarks](earlier-benchmarks.md#drills). In short: 95.8% goodput on `steady.toml`, and
92.6% on `main.toml`.

    spareline bench scenarios/main.toml --seed 101

Goodput is lost in three ways, and we looked at each.

**1. Waiting to be sure.** The baseline's table of faults showed kills at 30 ms and everything silent
at 600 to 800 ms. This was the largest loss that we could remove: see
[How long to wait](how-long-to-wait.md), and the election on a hang-up in
[Hosts stay connected](standing-connections.md). It has a price. A hung host's group is back about
0.35 s later than before, since the host now gets a chance to answer before it loses its seat.

**2. The step without faults.** On `steady.toml` a step takes 22 to 45 ms more than the ideal 1,050,
depending on the machine. About two thirds of that, on the Xeon, lie between the commit and the last
host's update: 384 processes wake on 32 cores, and each streams 2 MB through memory. The profile has
no peak: the kernel's socket copies and wake-ups lead it, and nothing of ours comes near them. We
tried three things, in runs of 14 s on an idle 32-core Xeon, mostly two of each:

| | Median step, ms | Commit to the last update, ms |
|---|---|---|
| As it was | 1,072, 1,077 | 15, 17 |
| Simulated hosts begin their arithmetic at different times | 1,069, 1,071 | 12, 12 |
| That, and `SCHED_BATCH`, so that woken hosts do not preempt the leader | 1,071, 1,071 | 12, 13 |
| That, and captains, so that 48 processes share the broadcast | 1,075 | 11 |

We kept the first. It is a change to the *simulated worker* and gains a real trainer nothing: hosts that
had applied the step were taking cores from those that had not, which accelerators would not do. We
had expected the leader's broadcast to be the bottleneck, and neither cure for that helped. We took
what was left for the floor of putting 384 hosts on one machine, [which was wrong](between-two-computes.md).
The exchange itself was compared with
[three other designs](direct-or-chain.md).

**3. A group's absence.** A killed host's group misses one step, and a silent or hung one's two. At 48
groups that is 22 ms a step. Seating an understudy at the first suspicion could save one of those
steps. We did not build it: it is worth under 0.1 points on `main.toml`, and would start a resync of
94 GB for every hiccup.
