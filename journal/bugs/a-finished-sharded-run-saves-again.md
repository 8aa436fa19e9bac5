# The same command saves a finished sharded run again

Ids: ending-b2.

**How it showed.** The same `spareline run` on a sharded run that had succeeded ran the code after the loop once more. It thus wrote over a model that may
have been published, and a kill in that save would have torn it.

**Cause.** A sharded model's hosts learn their number of steps only after they have joined, so they must reopen the run. Its next end began a new record of the epilogue.

**Fix.** If the run ends at the step at which the epilogue has succeeded, that record stands, and no host is given the final weights. They all leave with `RunExit`.
A changed script, other arguments and `resume` make the epilogue due again, as for a model that is not sharded.

**Tests.** `test_the_same_command_does_not_save_a_finished_sharded_run_again` and `an_epilogue_that_has_succeeded_is_due_again_only_if_somebody_asks`.

**Cost.** Such a job still builds its model and loads the last step before it exits.

**Attack.** One sharded run was started five times, with its steps in a variable so that the script and its arguments stayed the same. It saved the final model after more steps and
after each of two rewinds, and saved nothing when nothing had changed. The first test fails with the program from before the fix.
