# A run goes on without its evaluations

Ids: known-49.

**How it showed.** A process that had joined later raised in every evaluation. It was restarted each time and became the main one again, so no evaluation was made for the rest of the run.

**Cause.** The main group was always the lowest that had computed the step.

**Fix.** The log counts each host's exceptions between steps, and each commit names its main group: the lowest of those with the fewest. A bug in the script so reaches a second machine, and halts the run.

**Tests.** `test_another_group_evaluates_if_a_later_host_cannot`. `test_a_joining_machine_whose_evaluations_fail_does_not_end_the_run` waited for three failures of that machine, and now
waits for one, and for 50 more steps.

**Cost.** The log has a new entry, and a step's record a new field. The evaluation that raised is not made up for. Errors of a device are not reported, and so move nothing.

**Attack.** None by anybody but its author.
