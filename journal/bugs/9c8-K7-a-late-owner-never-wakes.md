# The work of a late owner that never wakes is lost

Id: 9c8-K7. It was a known issue. It includes 9c8-C1.

**How it showed.** The main process hung just before its export, and was killed. Nobody exported that step, and nothing said so. The same held after three lost owners.

**Cause.** The leader left undeclared work to a late owner, and then forgot the debt.

**Fix.** Such work is handed over once, unless its process shows within 2.5 s that it is at work. So is a silent block at the quorum, if there is a spare. The run state keeps each debt that the run goes on without, until an owner reports its end. If none can, the status warns, and the job that finishes the run fails and names the step. So does a launcher that kills such an owner in its block at the end.

**Test.** `testing/sim/tests/owed.rs`.

**Cost.** A main group that is late after its step holds the run for 2.5 s. Silent work outside `run.evaluating()` then runs in two processes, and the run waits for the second.

**Rejected.** Our first rule handed over undeclared work in any case. A test then failed, since a slow save without any fault held the last group too. To hand a silent block to the last group, without a spare, would stop the run for a block that only waits for a service.
