# A replayed step is an ordinary round

2027-01-01

**Problem.** A step number never commits twice, so after a restore to step C with the log at S the
run must redo C+1..S with the logged groups, dead ones included. Faults do not pause for that: a
replay needs fencing, spares, resync and a digest check of its own.

**Options.** A separate replay protocol, driven by hosts from a copy of the log, would skip the
consensus round of each step. It would also be a second implementation of everything above, and
the one that runs least often. So we did not build it. The ledger has a `position` beside the log's
last step, and a round names two sets: the `roster` that works and the `groups` whose batches are
summed. Live, they are equal. In a replay `groups` comes from the log, and the parts of absent
groups are dealt out to the roster. The entry that settles the round moves `position` and, only
if the step is new, appends to the step log. Hosts have no replay mode at all.

**What it costs.** A consensus round for each replayed step, which is a millisecond beside a step.
And one missing group doubles the time of a replay, since some host then computes two parts and all
wait for it. The leader therefore waits up to a second for the last groups to load.

**What follows from it.** A vote carries the digest of the state *before* its step, so the log has
no digest for its last step until the next one commits or a hold seals it. A replay is checked up
to S−1, and step S only by the agreement of the groups. Nondeterminism that shows in step S alone
goes unnoticed; `docs/GUARANTEES.md` says so.

**The step log stays small.** It is stored as spans of steps with the same groups, so its size
follows the faults and not the steps, and it fits in the ledger's snapshot. Digests are kept only
back to the oldest checkpoint.
