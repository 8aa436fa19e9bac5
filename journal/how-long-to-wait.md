# How long to wait for a host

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

**Wrong guess.** We built the noisy neighbours first and expected dozens of false evictions from
them. There was one in six runs. A host's network thread sleeps nearly always, so the scheduler
runs it at once however many others spin. What delays heartbeats is a freeze of the whole process,
as from a CPU quota or a hypervisor, which is what the hiccups imitate.

**What remains.** The adaptive rule learns from gaps that it has seen. The first freeze of over
0.35 s on a cluster that was quiet, if it falls on the end of a step, fences a healthy group for
two steps.
