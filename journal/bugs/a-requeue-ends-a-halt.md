# A requeue ends a halt, or reopens a finished run

Ids: restart-a1, restart-a2, restart-a3, restart-a4, restart-a5.

**How it showed.** A job whose only change was its id in an argument ended a halt (a1). Any edit ended a halt for a replay that differs (a2). The same command trained on
past `run.stop()`, because the script had written a YAML file that an argument named (a3). A check's refusal halted nothing if the run was held or stopped in that step, so the
next hosts went on without what the check had seen (a4). And under Slurm nothing could end a halt for bad data, since no coordinator runs between two jobs (a5).

**Cause.** One digest covered the arguments, their files and the skipped checks, and one kind of refusal covered nearly all halts. The leader took every report for an exception, which comes again by itself.

**Fix.** A script has separate digests for its code, its arguments and their files. Only other code ends a halt, and only one of the kind `BadScript`. Other files only let
a sharded job find out whether it has more steps. A refusal halts any run that has not finished. The batch script takes `--resume`, and ignores it after a requeue.

**Tests.** `no_change_of_the_script_ends_a_halt_for_a_replay_that_differs`, `a_refusal_halts_a_run_that_is_held_or_stopped_in_the_same_step` and
`other_files_of_settings_reopen_a_finished_run_only_for_more_steps` in the simulator; `test_a_halt_lasts_until_the_script_has_changed`,
`test_the_same_command_does_not_reopen_a_finished_run` and `test_only_a_job_that_is_submitted_with_resume_ends_a_hold`.

**Cost.** A remedy that is an argument or a line in a file of settings needs `--resume` as well. A refusal may interrupt the save of a stop, and the next job then replays. The protocol and the log's format change.
