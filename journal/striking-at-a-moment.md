# Striking at a moment

2027-01-01

**Problem.** A scenario can ask for a kill when "the step is in the log, and only some hosts have
heard". That lasts microseconds, and a small resync lasts about a millisecond. A drill that polled
the status would nearly always strike afterwards, and pass without having tested anything.

**Decision.** The node says when. The drill arms a moment on some nodes; one that reaches it calls
the drill over a Unix socket and blocks until the fault has struck. The call uses a connection of its
own and blocks the whole thread. On a host's single-threaded runtime, an awaited call would let the
other tasks write out the very frames that a zombie is meant to wake up with.

Polling, and delaying by a guess, were rejected by this argument and not built.

**What follows from it.**

- A moment that recurs is armed only while the fault's target exists. Otherwise a fault waiting for
  a dead host's slot to be filled would hold up every step.
- `exchange` is armed on the targets themselves. Struck at another host's exchange, a paused group
  may have sent its gradients already, and then there is no zombie to refuse.
- Killing several nodes stops them all first. Else the last to die could see the first ones' sockets
  close and log a fence, which no power cut allows.
- The drill's clock goes by the coordinators' histories, not by their status. They give the exact
  time of each commit, and can be read while the leader is dead.

**Old disks.** The schedule is drawn before the run, so the drill knows when a kill will need an old
folder and copies only then. It reads the folder until two readings agree, because stopping the node
for the copy would be a pause that the scenario never asked for.

**What it found.** In one run of `scenarios/main.toml`, a single hang kept its group out for 20.6 s,
until the hang ended; the other three cost about 4 s. The first guess, a leader that had just taken
office, was wrong: hangs after a failover recovered as usual. A hang with `when = "exchange"`
reproduced it at once. It had landed in the update, which is never cancelled, so the host never
counted as stuck. An update that outlasts a whole step now does. After that fix, ten kinds of host
fault at each moment, never undone, all ended at full strength.

**What went wrong.** A run that halts on NaNs sent its hosts home, and the drill then had no final
parameters to check. Under a drill, a host now waits to be ended.
