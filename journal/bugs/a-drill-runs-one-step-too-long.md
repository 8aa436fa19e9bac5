# A drill runs one step too long

**How it showed.** On an overloaded machine, two steps of `pause-everything-at-restore` committed after the drill's time was up. The lead had changed between the two.

**Cause.** Only the leader that committed the last step asked for the hold. It lost the lead before the log had that, and its successor committed the next step before the drill's own command arrived, 1.4 s late.

**Fix.** Every coordinator notes that step, and one that takes over asks for the hold if the log has none. We staged it with a leader that hands over at that commit, and a drill that asks 1.4 s late. Five runs of five went a step too far without the fix, and none of five with it.
