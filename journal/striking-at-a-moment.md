# Striking at a moment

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
