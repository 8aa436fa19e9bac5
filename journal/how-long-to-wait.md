# How long to wait for a host

2027-01-01

**Problem.** At the baseline, a killed host cost the run about 40 ms, but a silent one up to 0.6 s
and a hung one 0.7 s: all of it the leader waiting to be sure. Waiting less risks fencing healthy
hosts, and users must have no timeout to tune.

**First, make a wrong guess cheap.** The baseline gave a late host's seat to a spare at once, which
at Kestrel's size moves 94 GB. Now a first lateness only fences the group and cancels its task. The
host follows the run and is back two steps later. It is replaced only if it does not answer the
cancellation, or is late again. The same reasoning works the other way: while the step has not had
its usual time, a silent host costs nothing, so it is not fenced until it would be replaced anyway.

**Then three rules for a host that does hold up the step**, all built and run:

- *patient*: 0.7 s, more if most groups have lately had long gaps between heartbeats (the baseline);
- *adaptive*: 0.35 s, more as soon as any two groups have had a long gap in the last 15 to 30 s;
- *reckless*: 0.15 s, always.

`experiments/eviction/run.sh` runs 8 groups of 4 hosts with 200 ms steps for a minute, on 4 to 8
cores of a 32-core Xeon VM that was busy with other work. Two seeds; both are shown.
(At commit 4156e9a the script still built the three rules itself.)

| | patient | adaptive | reckless |
|---|---|---|---|
| **Real faults**, one every 4 s: goodput | 70.6, 72.9% | 77.1, 76.8% | 80.8, 78.4% |
| median stall, hung host | 717, 729 ms | 363, 356 ms | 160, 200 ms |
| median stall, paused host | 518, 558 ms | 200, 175 ms | 47, 28 ms |
| **Hiccups** of 0.1 to 0.5 s, three a second: fences | 0, 0 | 0, 0 | 52, 49 |
| goodput | 73.9, 78.3% | 76.8, 81.9% | 72.1, 76.6% |
| **96 busy neighbours** on 4 cores, no faults: fences | 0, 0 | 0, 0 | 0, 1 |

**Choice: adaptive.** It has most of the reckless rule's gain on a quiet cluster, and turns into the
patient rule on a noisy one. (So its lead over the patient rule under hiccups is the machine's
noise, not the rule.) The reckless rule still wins by 2 to 4 points when every silence is a real
fault, but it fences a healthy host on a busy machine, and a fence changes which data a step sees.

For a late host the wait is also at least a quarter of a step, at least what the group's absence
would cost (two steps of one group), and three times the usual spread between groups.

**A host that says it is late.** Most of those 0.35 s allow for heartbeats that are on their way. A hung
trainer's host leaves no such doubt: it goes on reporting that it has no gradient. So if only one group
is late, and its late hosts have said so after their time was up, the wait is 0.1 s or an eighth of a
step. It grows with any gap between that group's own heartbeats, so that a host which has just thawed
gets time to finish. A host with a strike, which lateness would cost its seat, keeps the longer wait.
The same three scenarios, with c5bfb10 and 7aedf7f side by side on 24 cores at a load of about 100, which
stood in for the busy neighbours:

| | Before | After |
|---|---|---|
| Real faults: median stall, hung host | 400, 385 ms | 306, 223 ms |
| Hiccups: fences | 0, 0 | 0, 0 |
| No faults: fences | 0, 0 | 0, 0 |

The price is that a trainer which once takes 0.2 s too long, on a cluster where none has before, sits
out two steps. Waiting for it would have cost the run more than that.

**The hang that took 11 s.** One hang in `main.toml --seed 102` kept its group out for 11 s, and we guessed
at a spare that was hung too. It was a second host of the same group, struck half a second after the
first. It had its gradient by then, so it was not late; it hung in the next update, as a follower.
Nobody waits for a follower, and one that gets nowhere is given up after 6 s and three steps. That cost
the run 0.2 s, and we left it: the leader cannot tell this from a healthy host that is slow to get out
of a broken collective, whose slice is worth keeping.

**Wrong guess.** We built the noisy neighbours first and expected dozens of false evictions from
them. There was one in six runs. A host's network thread sleeps nearly always, so the scheduler
runs it at once however many others spin. What delays heartbeats is a freeze of the whole process,
as from a CPU quota or a hypervisor, which is what the hiccups imitate.

**What remains.** The adaptive rule learns from gaps that it has seen. The first freeze of over
0.35 s on a cluster that was quiet, if it falls on the end of a step, fences a healthy group for
two steps.

## Steps of 40 ms to 20 s, again

After the detector's limits had become a table, we ran the default timeouts on four lengths of step:

    experiments/eviction/step-lengths.sh target/release/spareline 7001 40 400 4000 20000

Each length has a run without faults, and one with a kill, a hang and a pause. There are 8 groups of 4 simulated hosts.
Seed 7001 ran before the host's two ways of pinging were merged, and seed 7002 after. The machine had 32 cores and a load of 95 to 250
from other work. So the goodput of short steps says nothing about the product, but a wrong guess was as likely as it gets.

| Step | Run, s | Healthy hosts evicted | Stall for a kill, s | For a hang, s | For a pause, s | Goodput without faults, % |
|---|--:|---|---|---|---|---|
| 40 ms | 48 | 0, 0 | 0.00, 0.13 | 0.31, 0.25 | 0.25, 0.70 | 54.9, 28.7 |
| 400 ms | 56 | 0, 0 | 0.00, 0.01 | 0.27, 0.16 | 0.42, 0.00 | 88.4, 89.4 |
| 4 s | 128 | 0, 0 | 0.01, 0.00 | 1.19, 1.16 | 0.00, 0.01 | 99.0, 99.3 |
| 20 s | 448 | 0, 0 | 0.02, 0.00 | 0.05, 5.24 | 0.00, 2.25 | 99.8, 99.7 |

All sixteen runs kept every promise without a restore, and each of the 24 faults evicted exactly the group that it struck. A run with steps
of 20 s has only 22 of them, and PyTorch was not tried.
