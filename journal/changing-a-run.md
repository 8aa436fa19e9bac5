# Rewinds, resizes and new settings as log entries

2027-01-01

**The problem.** A loss spike, a change of cluster size or a new learning rate each needed a new run from
the store. That restarts the data, and ends the log by which the weights can be checked. We wanted each as
a log entry, with two properties intact: step numbers only rise, and a replay gives the logged weights.
The options below were reasoned through. Only the chosen ones were built, and we measured no speeds.

## What a rewind does to step numbers

| Option | Why not |
|---|---|
| Step N+1 trains from the checkpoint's state. | Step N would have two states, the abandoned one and the one that N+1 starts from. Digests, resyncs and checkpoints all name a state by its step. |
| A second counter in all messages. | Every comparison of steps in the hosts would have to be reviewed. |
| The rewind uses up step N+1, which has the checkpoint's state. | Chosen. It is a restore whose position differs from its checkpoint's step. |

Batch numbers count the steps that list a group, abandoned or not. So the run goes on past the bad batches
without any new rule, and a stream seeks forward from the resume points in the checkpoint.

The hard case is a replay from before the target, when the target is lost. It must skip the abandoned steps.
We first planned to save a checkpoint at the target and restore from it, which needs no change in the hosts.
But a save cannot complete while only one domain is up, and a replay otherwise can. So the replay pauses at
the target, and one entry tells the hosts to keep their state under the rewind's number.

## What a step means to a script

A scheduler's state is in the checkpoint, so it goes back with the weights. If `steps=` counted log steps,
a cosine schedule would be cut off before its end. Stepping the schedulers forward instead would miss those
that `on_step` drives, and Adam's step count. So scripts count updates, and see what they would after a
restart from that checkpoint. `Commit.log_step` has the other number.

## Keeping the target

We expected to need a special pin for the target. It follows from one rule instead: an abandoned checkpoint
replaces no other. What needed care was a race. The checkpoint manager may have proposed to retire a
checkpoint just before the pin or the rewind commits. Retention therefore proposes `Expire`, which the run
state ignores unless the checkpoint is still unpinned and replaced.

A new run from the store would have taken the newest manifest, which right after a rewind has the abandoned
weights. Manifests never change, so the rewinds go into the run's record in the store.

## Dealing the data anew

Groups that sat steps out are behind, so at a resize the used batches are no prefix of the data. Going on from
the furthest group would lose the others' batches, and going on from the last would repeat some. The unused
positions are therefore dealt in order, by one small table for each resize. Trainers get a position in the
first layout, so no loader had to change. A resize takes effect only with a commit, when no group has begun
on a batch of the old deal.

## Settings

Our first design logged only the step of a change, and took the new values from the running script. That
replays across one change, but not across two, and not from step 0, where the script no longer has the first
values. So the log keeps every version. The change needs a flag, because otherwise one host with a typo
would decide the learning rate. Code cannot be logged. A replay across changed code halts on the digests.

## What the simulator found

Its operator makes these changes in 30% of the storms, often with a crash of the leader, a blackout or wiped
hosts right afterwards. The checker deals the data by a set of used positions, not by the tables.

The first 3,000 seeds had four failures. One was a panic: the leader's record of stragglers named a group
that a resize had removed. The other three were restores that waited two minutes for a shard which a fault had
deleted from the store. That wait is [intended](absent-is-not-damaged.md#three-gaps-that-were-left), and the
simulated operator now ends it as the runbook says.

A later campaign (seeds 82000000..82030000 at `3c849c3`) had 5,201 rewinds, 2,169 resizes and 1,634 changes of
settings. No seed lost a step, repeated a sample or ended with wrong weights. Eight failed other rules:

- Two broke the bound on the catalog after nine or more rewinds in a row. Abandoned checkpoints stay until enough
  later ones are complete, so the bound now allows for those.
- In 82008500 the copies of an older checkpoint's shard stayed together, after two resizes and rot on every
  disk. In 82025793 a resume with new settings was judged a needless restore while a stopped host was still
  exiting. [A million seeds](a-million-seeds.md) later found
  two seeds like these, in both of which the checker was wrong.
- One blamed ranks that were at different steps during a replay, and three had no change of plan.

Once batches could be skipped, about one seed in 10,000 ended with weights that were not the checker's. A resize
had taken effect at the end of a replay, and the next step had skipped a batch before the fault. The run counted
that skip under the old deal and the checker under the new one, and the step log cannot tell which. A resize now
follows only a step's first commit.

```sh
cargo test -p spareline-sim --test plan
cargo test -p spareline-cli --test by_hand changes
.venv/bin/pytest python/tests/test_plan.py
```
