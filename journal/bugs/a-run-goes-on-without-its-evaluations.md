# A run goes on without its evaluations

Ids: known-49.

**How it showed.** A process that had joined later raised in every evaluation. It was restarted each time and became the main one again, so no evaluation was made for the rest of the run.

**Cause.** The main group was always the lowest that had computed the step.

**Fix.** The log counts each host's exceptions between steps, and each commit names its main group: the lowest of those with the fewest. A bug in the script so reaches a second machine, and halts the run.

**Tests.** `test_another_group_evaluates_if_a_later_host_cannot`. `test_a_joining_machine_whose_evaluations_fail_does_not_end_the_run` now gives that machine
both groups, since the duty would otherwise move.

**Cost.** The log has a new entry, and a step's record a new field. The evaluation that raised is not made up for. Errors of a device are not reported, and so move nothing.

**Attack.** The fix had weakened that second test: it waited for one failure in place of three, and one report never halts a run, whoever makes it. The second reader
brought back the three failures and the check of the warning. With that, the test fails if such a machine may halt the run. The fix itself was only read.
