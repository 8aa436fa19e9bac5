# The Raft library

2027-01-01

**Decision.** `raft` 0.7 (TiKV's), wrapped in `crates/coordinator/consensus`.

## The problem

The coordinator has to run inside a deterministic simulator for 100,000 seeds, and the
[rejoin gate](rejoin-gate.md) has to sit between every message and Raft.

| Option | For | Against |
|---|---|---|
| openraft 0.10, the first plan | Complete: transport hooks, snapshots, timers | It runs its own tasks and reads the clock. The prototype replayed only under an unstable tokio flag, one seed per process |
| `raft` 0.7 | A state machine without I/O, proven in TiKV | Timers, storage and transport are ours. It panics when its assumptions break. Its build needs `protoc` |
| Our own | An exact fit | Raft is not our idea, and its corners took others years |

We did not benchmark the two libraries against each other. Having no I/O decided it.

## What it took

- **Randomness.** The crate draws its election timeout from the thread's generator, but reads it
  only in its own `tick`. We never call that. `replica/timers.rs` keeps the timers, from our seed.
- **Panics.** It stops the process on a commit index beyond its log or a conflict with a committed
  entry, and an old disk causes both. Its messages cross the network in a form of our own, which is
  checked first (`message.rs`, `replica/inbound.rs`).
- **A silent one.** A follower acknowledges its whole committed log without comparing it with the
  leader's. We cut the acknowledgement down to what was compared.
- **One sync an entry.** The commit index rides along with the next write. A leader sends before it
  syncs, so its disk and its followers' work at the same time.

## Failover

A follower waits 300 to 510 ms. These are simulated times, from the leader's death to its
successor's first commit, with three replicas, 5 ms a hop and 200 seeds
(`cargo test -p spareline-consensus a_dead_leader -- --nocapture`):

| | Median | 90% | Worst |
|---|---|---|---|
| Pre-vote alone | 405 ms | 775 ms | 1,220 ms |
| The lesser of two pre-candidates gives way | 405 ms | 480 ms | 530 ms |

We had assumed that pre-vote and a random timeout make split votes rare. With ticks of 25 ms two
followers often time out together, grant each other's pre-vote, and then each vote for themselves.

A fixed 300 ms cannot suit a disk that takes longer to sync. So each replica measures the gaps
between the calls that it gets and tells its peers, who wait three times as long. The estimate
starts at no more than 400 ms and can only double, so one long pause does not slow later failovers
much. With syncs of up to 2 s the simulated group settles on one leader and keeps it. The price: for
some tens of seconds after a stall, that replica's death is noticed later.

## Known flaw: Apple Silicon

`raft-proto` runs `protoc` when it builds. Its helper bundles one for Linux (x86, ARM, POWER),
Windows and Intel Macs, but not for Apple Silicon, and accepts only version 3.x from outside. There,
set `PROTOC` to such a binary. We read this in the helper's source and had no Mac to try it on.
`raft-proto` 0.7 pins that helper to 0.14, so the only fix is a fork, and we chose not to carry one.
