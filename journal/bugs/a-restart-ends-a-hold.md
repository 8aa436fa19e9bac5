# A restart of the hosts ends a hold

Ids: promises-5, CONTROL-2.

**How it showed.** The hosts of a held run got SIGTERM and were started again, and the run trained on. A hold that was given to a stopped run was dropped too.

**Cause.** A hold and a stop shared one field, and new hosts logged the same entry as an operator's `resume`.

**Fix.** They are two fields. The end of the run clears the stop, and only `resume` clears the hold. New hosts log `Reopen`.

**Tests.** `a_hold_outlasts_a_stop_and_a_new_job`.
The case `lightning-new-host-lacks-the-metric` holds its run in order to stop it at a given step, so its second job now has `--resume`. We did not let `stop` end a hold, because the Slurm script sends that very command before a time limit.

**Cost.** After `hold` and `stop`, the next job waits for `resume`. A hold no longer cancels a stop that is under way.

**Attack.** A hold outlasted a stop, a new Slurm job and a requeue, with the real batch script. But nothing could end it between two jobs, and a refusal
of the script was dropped while the run was held. See [the page on halts](a-requeue-ends-a-halt.md). `a_stop_saves_again_if_the_checkpoint_that_was_just_loaded_is_damaged` rightly sends `Resume`: it holds the run first, and what it asserts is unchanged.
