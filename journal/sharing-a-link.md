# Sharing a link between gradients, followers and resyncs

2027-01-01

**Problem.** A resync must not slow the survivors by more than 5%, and must still end.

**Design.** All that a host sends passes one pacer, by priority. Control never waits.
Gradients go a millisecond's worth at a time. Bulk goes when the link is free and the host is not
exchanging; otherwise it gets one quantum in 25 ms, about 4% of the link. On a full link, resyncs
[get more](#how-much-should-bulk-get).

Timers have a resolution of 1 ms and fire late. So the pacer tracks when the link will be free,
and lets a busy link make up for lateness. An idle link saves up nothing: a burst allowance would
let a step beat the ideal that goodput is measured against.

`cargo run --release -p spareline-net --example link` shows what a cap really gives.

**What failed.** The first version passed `cascade.toml`, where hosts compute for most of a step.
Drills with almost no compute time and a capped link showed three ways for a group to stay out for
good. All five promises held in each; only `groups_at_end` told.

1. *A lone group outran its followers.* With one group there is no exchange. With a 16 MB gradient
   at 200 Mbit/s its steps took 79 ms, and sending one sum took 640 ms. Followers fell behind,
   resynced and fell behind again. A host reached 657 MB against a budget of 162 MB, most
   likely by the sums queued for them. Now a follower of a lone group says when it lags, and the vote waits
   (`core/src/host/backpressure.rs`). This breaks "nobody waits for a follower" on purpose: the alternative
   is a run that stays one fault away from a restore. We considered computing the wait from
   `link_mbit`, but real links have no such setting.
2. *Shares went stale in the queue.* A joiner can hold back only a few steps. It asked for 16
   shares at a time, the trickle did not deliver them within those steps, and it asked again behind
   the stale ones. (We inferred this; the third fault may explain part of what we saw.)
   Now the window adapts, and on a capped link a share is small beside a gradient.
   Our first rule, which grew the window on every share up to one step old, overshot and lost much
   of what it gained. It now grows only on shares that come well in time.
3. *A late share arrived during an update.* It was accepted for the step that the state was just
   leaving, could never be installed, and blocked every later step until the joiner started over.
   We took this for overshoot too, until a trace showed restarts with the window already small.

The first case is kept as the test `a_lone_group_that_outruns_its_link_lets_the_other_back_in`.

## How much should bulk get?

When gradients fill the link all the time, the trickle was all that a resync got, and a group stayed out
for dozens of steps. We called that the price of the 5%. But a group that is out costs goodput too, so we
built the other shares. `experiments/link_share/run.sh` kills one host in a minute's run, with a 4 MB gradient at
100 Mbit/s, which takes about 0.5 s to exchange. Each cell is one run: seconds until the group is back, and goodput.

| Groups, compute | 4% | 12% | 24% | 48% | As a peer's gradients |
|---|---|---|---|---|---|
| 3, 10 ms | 12.1, 87.4% | 6.4, 90.9% | 4.0, 92.5% | 2.6, 93.1% | 2.1, 92.8% |
| 3, 200 ms | 5.6, 94.6% | 5.2, 94.4% | 4.1, 94.6% | 2.6, 94.8% | 2.6, 95.2% |
| 3, 1 s | 4.3, 97.4% | 4.4, 97.3% | 4.4, 97.4% | 3.1, 97.9% | 3.1, 97.9% |
| 8, 10 ms | 4.2, 90.0% | 2.9, 90.6% | 2.3, 90.4% | 1.7, 91.1% | 2.4, 90.7% |
| 8, 200 ms | 2.5, 93.4% | 2.6, 93.3% | 1.7, 93.7% | 1.8, 93.6% | 2.5, 93.6% |
| 8, 1 s | 3.3, 97.1% | 3.3, 97.0% | 3.2, 97.2% | 3.2, 97.2% | 3.2, 97.1% |

Two runs under what came to the same rule differed by 1.4 points, so only the first row's goodput says much.
On a full link the bytes cost the survivors the same whenever they go, and waiting only keeps the group out.

**Resyncs** therefore travel as gradients do when a host's exchanges outlast the gaps between them. A fixed 48%
was as good, but needs to know the link's speed, and TCP shares equally by itself. With long gaps they still yield:
hurrying saves a step at most, and would break the 5%.

**Checkpoints** keep the trickle. Here, with 10 ms of compute and a save asked for every ten steps, are the worst
age in steps and the goodput:

| Groups | 4% | 12% | 24% | 48% | As a peer's gradients |
|---|---|---|---|---|---|
| 3 | 64, 90.7% | 30, 84.3% | 19, 80.2% | 13, 80.3% | 15, 79.3% |
| 8 | 13, 89.7% | 11, 88.9% | 11, 87.7% | 11, 87.7% | 11, 87.8% |

Ten points of goodput all the time buy a replay that is 50 steps shorter, which pays only with a blackout
every few hundred steps. With eight groups the trickle nearly keeps up already.

**Two more ways to stay out** showed in drills of random shapes, once exchanges took about a second:

4. *A lone group's link was full of sums.* It waited for a joiner's sums but not for its shares, so it took a step
   for every few of them. Now shares do not yield to sums, and the group waits in each step until the joiner has
   had as many bytes of state as of sum. That halves its pace for a few steps.
5. *A group was fenced as soon as it was let in,* for being late while it fetched the sum of the step before.
   Its time now starts when it has that sum, if that is within 8 s.

With `groups = 2` and `link_mbit = 25` in `experiments/link_share/one-kill.toml`, the group was not back within
the minute in three runs of three (goodput 51 to 52%). Now it is back in 10 to 11 s (86 to 87%), and the longest
stall is 2.5 s instead of 1.2 s.

The figures here are from `spareline drill` on a busy 32-core Xeon VM, and show sizes, not speed.
