# A checker that shares nothing with what it checks

2027-01-01

**Problem.** A drill that used the workers' own arithmetic or event types would repeat their
mistakes and pass. The checker runs after every drill, so it must also be quick, and it must take
histories from machines whose clocks disagree.

**Decisions.**

- `testing/audit` depends on no other Spareline crate. It parses the histories with its own types,
  and has a second implementation of the workload, tested against the known answers.
- The replay never holds the model. No parameter depends on another, so each block of 1,024 goes
  through the whole log while it is in the first-level cache, and adds its share to every step's
  digest. Stepping the whole model was the obvious way; it was not built, since it takes 12 bytes
  a parameter and a pass over memory for every step.
- Nodes' events are ordered by log index and by their order in one file. A test scrambles every
  time in a sound record, and it still passes. Faults have no index, so the checks that involve
  them use the drill's one clock, and are reported as skipped without `faults.jsonl`.
- Whether an `applied` is live or a replay follows from the restore in force when the host last
  *loaded* its state. The event's own index would mislead: a host can hear of a restore while it
  is still applying a live step.
- A record with no commit fails, and every check reports how many things it examined, because a
  run that does nothing keeps every promise.

**What went wrong.**

- Two copies of a shard in one rank were excused if a holder was struck at any time in the run.
  The doctored record for that breach passed: one blackout, later on, excused everything. Only
  earlier faults count now.
- A stall just after the commit that follows a fault was put down to that fault, as the commit may
  have been in flight. In a generated record with two faults a step apart, that charged a kill for
  the stall of a hang. A stall with a fault of its own now belongs to that fault.

**Limits.** The checker believes a `stored` event and does not open the shard. It cannot tell that
a host restarted unless the host writes `started` or loads its state again. It accepts an older
checkpoint when faults *could* have taken every holder of some shard of the newest.
`cargo test -p spareline-audit` runs the sound record and the doctored ones.
