# A connect that is under way is progress

2027-01-10

**Problem.** Each change of the groups gives every lane a new communicator. Two deadlines threw away connects that were only slow.

- Over Gloo the leader saw no progress, and redid the round after 4 s, then 8 s, then 16 s. Among 192 machines a connect took 15 to 19 s, the abandoned ones went on through the same store, and one kill stopped the run.
  Healthy workers were evicted for broken links meanwhile.
- On NCCL a lane learned that it needed longer, but a state transfer always got 8 s. Its connect was cancelled, and then paid for again when the group rejoined.

Nothing from outside tells a slow connect from one that hangs, and a hang must end within the 30 s that one failure may cost.

## Options

| Option | Verdict |
|---|---|
| A larger `reduce_s` | It also delays every stalled exchange. |
| A deadline from the last connect, on Gloo too | The first slow connect has no such measurement, and it is the one that stops a run. |
| Keep the old connect across a redo with the same hosts | Some hosts have connected and launched by then, and others not. They would have to agree. |
| A store in Python, which sees Gloo's requests and can refuse them | Not built. Each request would need the GIL, and the backend would own a Python object in its destructor. |
| **Watch the tunnel to the store, and allow 18 s without any sign** | Chosen for Gloo. |

Gloo asks the store for each peer's address in turn, and every client of a store already goes through a tunnel of ours. So the tunnel's last answer shows whether the connect goes on, and cutting the tunnel ends it.
A connect that goes on is never redone, however large the lane. One that shows nothing gets 18 s, which with the leader's 4 s leaves 8 s for the next.

The evictions came, as far as the code shows, from the test of the ports. It began 2.5 s into any connect, took the network for idle, and so took a pair that was slow to connect for dead.
It now waits until no host's connect goes on. Since a hanging connect is no longer redone three times in 30 s, the test itself plays three series of pairs. We have not repeated the run on 192 machines.

A rank that waits for a cancelled peer to call stays in Gloo's constructor. So that has a deadline of 5 minutes now, and the collectives get their 30 minutes afterwards.
NCCL's start is not cut: ranks that lost a peer in it would keep their GPU memory for those 5 minutes, whereas a start that finishes is freed at once.

On NCCL, lanes and transfers get 1.5 times the slowest of the last four connects, if that is more than before. A transfer's connect counts as a measurement. It used to hide it: the lane's first exchange then connected in no time, and the host forgot its patience.

## Figures

One run each, on a busy machine. The earlier times are from the reports that found the problem.

| A kill, if a connect takes | Before | Now | Limit |
|---|--:|--:|--:|
| 19 s on Gloo, by a sleep, among five groups. No commit for | 57 s | 19 s | 19 s |
| 12 s on the fake GPU, among three. With the return, all groups stand for | 36.3 s, 37.6 s | 25.9 s | 25.4 s, for two connects and a start |

With 48 real Gloo ranks in one process, some rank's tunnel had an answer at least every 0.12 s. When all were aborted in mid-connect, none of their threads was left after a second.

**What it costs.** A Gloo connect that hangs although no port is dead was redone after 4 s, and now is after 22 s. The two connects for a kill and a return remain, until survivors keep their connections.

## What a second test found

It cut one worker's port just as a connect among seven to nine groups began. The hosts had found the dead paths after 7 s, but went on reporting the connect as progress,
and the leader evicts nobody for a path whose other end is making progress. So no step committed for 21.7 s, where it had been 10.4 s. Once the healthy end of the only dead path in the series was evicted first, and that made 33 s.
Now a host stops reporting progress when a test has found anybody at fault, and the same cut costs 10.6 s.

The three series also left a gap. Among more than ten groups they miss some paths, and each redo, now 22 s later, went on by only one series.
So the hosts play series until the connect's time is nearly up, and the next test begins where they stopped.
