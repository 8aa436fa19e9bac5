# Sharing a link between gradients, followers and resyncs

**Problem.** A resync must not slow the survivors by more than 5%, and must still end.

**Design.** All that a host sends passes one pacer, with three priorities. Control never waits.
Gradients go a millisecond's worth at a time. Bulk goes when the link is free and the host is not
exchanging; otherwise it gets one quantum in 25 ms, about 4% of the link.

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
   (`core/src/host/lag.rs`). This breaks "nobody waits for a follower" on purpose: the alternative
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

**What remains.** When gradients fill the link all the time, a resync gets only the trickle, and
shares it with checkpoints. With 3 groups, a 4 MB gradient, 100 Mbit/s and no compute time, a group
with a 12 MB slice was out for 39 s. That is the price of the 5%.

The figures here are from `spareline drill` on a busy 32-core Xeon VM, and show sizes, not speed.
The first case is kept as the test `a_lone_group_that_outruns_its_link_lets_the_other_back_in`.
