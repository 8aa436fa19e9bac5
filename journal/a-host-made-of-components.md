# A host made of components

2027-01-01

**The problem.** `Host` had 44 fields, 20 of them optional, and its methods were spread over nine
files. Any method could touch any field. Nothing said that a vote needs an exchange, or that a model
state needs allocated memory, so a reader had to find every assignment to learn which combinations
could occur. Three files each kept their own table of outstanding requests. The next changes, an
exchange during the backward pass and a rejoin by a whole copy, would have added fields to the same
struct.

## The options

We built only the third. The other two were ruled out by reading the code, not by measurement.

1. **One enum for the whole host**, with states such as `Resyncing`, `Rendezvous` and `Computing`.
   A host does several of these at once. It warms up while it resyncs, it receives a peer's gradient
   before it has applied the previous step, and it serves snapshots while it computes. The enum
   would be a product of five smaller ones.
2. **Explicit transitions**, where each event handler starts the next piece of work. The old code
   has a property that is worth more: an event only updates knowledge, and one function derives
   the work from all of it. A host that wakes from a pause needs no special case.
3. **Components that each own a small enum**, under that same one function. This is what we chose.

| Component | Its states |
|---|---|
| `Lifecycle` | running, finishing, ended |
| `ClusterView` | pending or joined; spare, replacement or member |
| `Replica` | no memory, or memory that is empty, seeded, loading, resyncing or verified |
| `Rendezvous` | cold, warmed up, joined |
| `CurrentStep` | an `Attempt` that is computing, reducing, reduced or voted, and ends with its round |
| `Trainer` | idle, or one task that is wanted, stale or cancelled |
| `ControlPlane` | a session that is closed, opening or open; and a relay |

A component gets the time, a read-only `ClusterView` and the list of effects as arguments. It never
calls another component. When the replica finds its state unusable it returns a `Discard`, and
`Host::discard` is the only place that knows what else must go with the state.

The rules that span components cannot be types. `Host::check_invariants` lists 15 of them, and the
simulator calls it after every event that a host handles.

## How we knew that nothing changed

The simulator is deterministic, and the order of a host's effects decides which random numbers each
message gets. A change in behaviour therefore shows in the trace. We built the simulator at the commit
"Build the host from components with explicit states" and before it, and compared:

```sh
for seed in $(seq 0 9999); do
    cmp <(old/spareline-sim --seed $seed --trace) <(new/spareline-sim --seed $seed --trace)
done
```

All 10,000 traces were the same, byte for byte, and no invariant was broken. To get that, the commit
kept two oddities on purpose, and a later one removed them: a host that had moved to another slot went
on reporting the group version of its former slot, and a relay woke up for a batch that it had dropped.

Removing them shifts the timing, so for that we ran the seeds 7,000,000 to 7,039,999, as they were
numbered then. None failed with the oddities, and one failed without them: a group was still out 40 s
after the last fault had ended. We first blamed a spare that never withdrew its trouble, but changing
that did not help, and we took the change back. The cause was in the leader. A fault had stretched
the latest step from 0.16 s to 12.2 s, and the leader measures a quarantine in steps, so two hosts that
it blamed at that moment got 49 s and 97 s.

The invariants found an older bug within the hour. In a later campaign one seed broke the rule that a
useless task is cancelled. A host that was computing had discarded its current state, because no peer
had the sum of a step that its resync had long passed. Such a sum was dropped only if it was the oldest
in the queue. Now all of them are, and `a_sum_that_the_state_has_passed_is_no_longer_fetched` tests that.

## What it cost

These figures compare the same two commits as the traces.

| | Before | After |
|---|--:|--:|
| Fields of `Host` | 44 | 14 |
| Optional fields of `Host` | 20 | 0 |
| Files with methods of `Host` | 9 | 1 |
| Unit tests | 17 | 51 |
| Lines of code, without tests and comments | 2,815 | 4,300 |
| Heap allocations of the simulator, seeds 0 to 499 | 32,701,252 | 32,596,605 |
| Bytes allocated in those seeds | 9.52 GB | 9.43 GB |

The code grew by half, which is more than we expected. Some of that is new: the activity report and
the invariants. Most of it is accessors and signatures, since a component must be handed what the old
methods simply reached for. `machine/mod.rs`, which holds `Host`, is over 700 lines long.

Allocations were counted by a preloaded `malloc` around `spareline-sim --seeds 0..500 --threads 1`.
Both runs handled the same 8,471,225 events. They took 7.4 s and 7.8 s of CPU, the second with the
invariant checks, but that is one run each on a loaded machine.

`Fetcher` shares less than we had hoped. The three users share the table of pending requests, the
sources to avoid, the count of failures and the time of the next try. What to ask for differs too
much: chunks have a window and a pace, blocks of a sum are dealt out over several sources, and shards
go through the shard store.

## How a trainer reports its progress

The leader needs to know how many collectives a trainer has entered, and whether it is blocked in
one. A sharded model has hundreds of collectives in a step. Sending an event for each would wake the
network thread each time, so the trainer only updates counters (`spareline_host::Progress`). The
network thread reads them before a heartbeat and at the end of a task.

## Where the next changes go

None of these is built.

- **An exchange during the backward pass.** `step/attempt.rs` is the only file that knows who moves the
  gradient's bytes, and such an exchange is another variant of its `Exchange`. An attempt already
  begins when the host hears of the round, before the pass and independently of the task in flight.
  `CurrentStep::begin_round` and `abort_round` are where the trainer must be told. An attempt also
  ends without an effect in `on_state_discarded`, which must then tell the trainer too.
- **Sums on disk.** Every update takes its sum from `Committed::sum` in `slice/sums.rs`. A stored
  sum is another variant of `Content`, and the wait for its write belongs in `Host::is_ready_to_vote`.
  ([It was built later](stored-sums.md) as a variant of the attempt, so that a vote still means that the host has the sum.)
- **A rejoin by a whole copy.** It is another variant of the replica's `State`, which
  `Replica::fetch` chooses. Like the others it can become verified only through `Replica::on_digest`.
