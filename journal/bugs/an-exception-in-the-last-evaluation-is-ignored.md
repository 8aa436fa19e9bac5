# An exception in the last evaluation ends with status 0

Ids: DATA-14.

**How it showed.** The only evaluation was at the last step, and raised. Another process became the main one, and the job exited 0.

**Cause.** The leader took an exception for a lasting one only after two reports.

**Fix.** Once training has finished, one exception stands if it followed the last step, or if its `run.evaluating()` block has not worked
since. The same command then runs the code after the loop again. A process that has reported such an exception is not killed as a straggler,
however slowly it exits.

**Tests.** `one_exception_stands_if_training_finishes_before_its_code_has_worked`, and the moment `evaluation` in `test_ending.py`.

**Cost.** A passing outage in the last run of an evaluation's block fails the job.

**Attack.** Only the leader's memory had the exception (ENDING-a1). After a restart of the coordinator during the save, both launchers exited 0.
And after a status of 1, the same `spareline run` exited 0 without running anything. Launchers now put a standing exception into the log,
with `EpilogueNews::Raised`, and remember their own for a new leader. See `test_an_exception_after_the_last_step_outlives_the_leader`.
