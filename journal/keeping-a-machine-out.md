# Finding a bad machine, and keeping it out

2027-01-08

**The problem.** A drained host was a spare again within 30 s, because Kubernetes restarted its pod. A host that was 15% slower set the pace for
300 steps, and the status never named it. A hung process counted as a spare for 301 s, and no file named the function that it hung in.

## What a cordon is

1. **A drain that the log remembers.** It reuses everything. But a drained process exits, so its launcher or its pod would restart without end. And
   a drain takes groups out down to the quorum, so a health check that fails everywhere would do the same.
2. **Only "no new slot"**, as in Kubernetes. Each cordon would then need a drain, with the same trouble for the health check.
3. **No new slot, and a hand-over once a spare can take it.** The process and its disk stay. No number of cordons costs a group. We built this one.

Treating a cordoned holder as failed would have been a single line in the scheduler. But its group would then need two spares to fill one vacant slot.
So the search for successors is apart, and waits 0.5 s and 0.1 ms for each host after a fruitless try, since it visits every host and may fail for days.

**A check that fails everywhere** would still cordon every spare, and log one entry for each machine, each of which goes before a commit. So once
more than a quarter of the machines fail, or more than 1,024, no failure counts and none is logged. A paused run also uses a machine that has failed
its check. It never uses one that an operator has cordoned: that one may compute wrongly, and waiting is safe.

## Lateness

The votes already give each group's slowest rank and its time. The leader keeps a moving average of that time less the median group's, as a part of
the step. That is one update for each group. It is signed, so that long and short batches cancel. It is not logged, since a new leader has it again after a few steps.
The phases' times come from the latest heartbeats when somebody asks, so they are gauges of two groups, and not histograms of every host.

In the test, a host that takes 120 ms where the others take 100 is far below the limit for stragglers, and heads the ranking.

## Stacks

- `sys._current_frames()` needs the GIL, which a hung extension may hold.
- `faulthandler`'s signal needs none, but reads frames that a running thread may be freeing. `spareline stacks` must not crash a healthy host.
- py-spy needs ptrace, which the chart's pods lack.

So the host waits 2 s for the GIL, and raises the signal only if it does not get it, when no Python is running either. The leader asks for the stacks with
the eviction. A host could not tell by itself: an update that hangs is never called off. The frames arrive after the eviction is logged, so they are an entry of their own.

## A wrong guess

The time of a commit was first measured against the log's clock, and came out as 0.08 ms beside syncs of 9 ms. That clock is set to each entry's stamp when the entry is applied.

## On pods and under Slurm

- The chart named a machine after its pod, so a cordon followed the pod. Naming the hosts after the node too would part them from their volumes, and make two pods of
  a node clash. So the machine is the node, and `--name-prefix` is the pod.
- A node that was four times slower was evicted within seconds, and then had no lateness. It ranked third, below two healthy nodes with 5% and 4% of noise. A higher weight
  for every eviction would bury a slow machine under weeks of old faults. So only a straggler that has not worked since weighs more, by 10%, which a machine that is 15% late still beats.
- We expected `--requeue` to bring a job back after the loss of the batch script's node. With `--no-kill`, Slurm 22.05 kills the script and fails the job. A second job with
  `--dependency afternotok` does it.
- Evenly spaced coordinators put three of five into one rack, for racks of 4, 1 and 2 nodes. The script now reads the leaf switches.
