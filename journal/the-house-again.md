# Fewer settings, and an all-reduce that moves out

2027-01-01

A maintainer's review listed what could be deleted from the Rust crates. This is what became of each item.

**Timeouts.** There were 43 settings. Twenty are now constants in `timeouts.rs`. Our first rule was to keep those that some test or
example sets, which would have left about ten. But a slow store, a long compilation or a large state is a reason to change one
that no test has, and a constant would then need a new build. So a timeout stayed if its right value depends on the model, the machines or
the network. We took out two too many, and a test of a hundred faults needed them back. The package's own timeouts are in
`timeouts.py`. Intervals of polling and the timers of Raft and of TCP stay beside their code, which is all that explains them.

**The all-reduce of simulated hosts** is in `testing/all-reduce`. There were two ways to move it.

- The simulated trainer could exchange on its own thread, as PyTorch does. That would have left no trace in the host. But it needs a
  second set of sockets, and a second model of them in the simulator, and every figure and every seed would have changed. We did not build it.
- The host can call it through an interface. That keeps 82 lines, and the two kinds of frame. The simulator's traces of twelve seeds stayed
  the same, byte for byte.

The host's unit tests now take the path that PyTorch takes. Its pings stayed in the host, since a failed collective needs them too.

**The store** took five types from the host. They are in `protocol` now.

**Three things stayed.**

| Item | Why |
|---|---|
| `spareline bench` as a flag of `drill` | We built it, and it saved 37 lines. But one command could then no longer measure both this version and the baseline. |
| `spread.rs` by rayon | It has 37 lines. rayon's pool outlives the call, and a loader's forked worker would inherit a pool without threads. A pool for each call needs about as many lines. We did not build it. |
| The audit's SVG by plotters | The page's style sheet colours it, and each fault has a tooltip. plotters can do neither. Only the axes, about 45 of 211 lines, would go. We did not build it. |
