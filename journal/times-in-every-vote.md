# Times in every vote

2027-01-10

**The problem.** Nobody could see where a step's time went. The first table of PyTorch on 200 machines needed wrappers around private methods. The leader knew three numbers of each vote: how long the gradient took, and how much of that was excused or blocked.
It subtracted the data loader, so a machine with a slow mount left 7 to 27% of the pace and was named nowhere. The status had other phase times, from heartbeats, which belonged to no particular step.

## Who holds the clock

| Option | Result |
|---|---|
| Python times each phase | Not built. The simulated workers would need a second implementation, and a GPU runs behind its Python. |
| **The host times them** | Chosen. It hands out each task and gets each answer, and an answer comes only when the device has finished. It already counted loading, declared work and blocked collectives. |

Only the checks after the pass share a task with something else. Python marks their start with one call. On a GPU the backward pass may still be running then, so two CUDA events time the checks, and nothing waits for either.

A host's step begins when it hears of the last commit, which makes hosts comparable without comparing clocks. The first version counted from when a host heard of the step even in a pause, so step 1 took 1,030 ms by the workers and 246 ms by the leader. The clock now starts when the host takes part.

## What a section sends

| Option | Result |
|---|---|
| Each rank's times | Not built. The leader's work would grow with the hosts again. |
| Histograms with fixed buckets | Not built. The differences that matter are 1% of a step, at any length of step. |
| **Octiles, means, maxima, and two whole ranks** | Chosen. Its size is fixed. The ranks are the busiest and the last to vote, which are the two that a commit can have waited for. |

## Who has cost what

The time by which a machine *alone* delays a commit is zero if two machines are equally slow, although the run then waits for both. So each delay has both figures: that time, and a share in which all groups that are still late divide the wait equally. The shares add up to the time from the median group to the last.

The leader reads the times after it has announced the commit. The old lateness was worked out before the announcement, while every host was idle.

With one coordinator, the leader's own clock showed no time for consensus, since it proposes and applies in one event and syncs afterwards. So the profile takes the coordinators' time as the rest of the workers' wait.

## What it costs the leader

At 48 groups of 512 scripted workers, the leader spent 4.2 s of CPU on eight steps, against 4.1 s before. The last vote was 1.5 ms from the announcement in both, with the leader's work taken as free. That is one run each of a development build, on a crowded machine.

## What is left

- Under PyTorch nothing names a slow link. An all-to-all ends at the same time on all hosts, so it takes the arrival of each peer's part, which only the simulated exchange reports.
- Heartbeats still carry the last time of each phase, since deadlines need those before any vote.

## A launch and a recovery

A vote has only the times of its step. For the way into training there were two options.

| Option | Verdict |
|---|---|
| Hosts time their stages, and send them with their first vote | Not built. It needs a message, and a new process cannot know when its predecessor died. |
| The leader notes when reports first show each stage | Built. It has one clock, and the reports that change a host's readiness already pass a lead at once. It cannot see what a process does before it connects. |

The first version took a session's beginning for the time at which a host had connected. A host that moves to its lead opens another session, so the stages now belong to the process.
