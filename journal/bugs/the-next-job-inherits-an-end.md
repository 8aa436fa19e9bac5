# The next job inherits the stop or the last step of a killed one

Ids: CONTROL-15, CONTROL-8.

**How it showed.** After two Ctrl-Cs, the same `spareline run` completed the old stop, trained nothing and failed. A job without a last step ended, with status 0, at
that of the job that had been killed before it.

**Cause.** Only `resume` cleared either of them.

**Fix.** `spareline run` and the Slurm script announce their job before its hosts start, which takes back a stop and nothing else. A stop that SIGTERM has caused is
taken back by any job that is younger than the request. A paused run drops its
last step once its live hosts have built their models and none names one.

**Tests.** `an_announced_job_takes_back_a_stop_that_was_cut_short`, `a_job_that_is_killed_in_its_last_save_does_not_stop_the_next`,
`a_job_without_a_last_step_does_not_end_at_that_of_the_killed_one` and
`test_the_same_command_takes_back_a_stop_that_was_cut_short`.

**Cost.** A new command and two new entries.

**Attack.** The original cases pass, and the batch script's announcement has now been run with stand-ins for Slurm. It [undid too much](a-starting-host-undoes-a-stop.md), which is fixed.
