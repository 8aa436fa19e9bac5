# A healthy evaluation pages

Ids: 9c8-user-10. It was found by the independent test of being on call.

**How it showed.** An evaluation of 150 s was an incident, named a worker as stuck, and fired `SparelineStepStuck`.

**Cause.** The monitor knew only the time between two commits.

**Fix.** The leader counts the time in which a participant's own code shows progress, and logs it with the commit. The timeline, the warning and the alerts subtract it. `spareline_evaluation_seconds` has it for the step in flight.

**Tests.** `an_evaluation_is_no_loss_but_a_stall_beside_it_is`, and the run `evaluating` in `deploy/tests/alerts.yml`.

**Cost.** Two bytes in each commit.
