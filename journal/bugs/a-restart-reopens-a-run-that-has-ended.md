# A restart reopens a run that has finished or halted

Ids: promises-1, promises-6, CONTROL-14, the second half of DATA-20, and `halt-is-forgotten` of scripts-6.

**How it showed.** After a restart of the coordinators, the next host resumed a run that `run.stop()` had finished, and retention
deleted its final checkpoint. A halted run resumed in the same way, with a new budget of skips, or without the variable for which it had halted.

**Cause.** The leader took the start of its own process for an operator's wish, because `spareline run` restarts the coordinators.

**Fix.** A coordinator's restart means nothing. `run_state/endings.rs` has the one rule for who reopens what. A host's hello carries a digest
of each of its script's modules and of its arguments. A finished run needs a changed script, more steps or a rewind, and a halt needs a changed script, unless the data
was at fault. `resume` and `spareline run --resume` end both. So does the first `--accept-divergence` for a halt, as its message says.

**Tests.** `a_finish_and_a_halt_last_until_the_script_changes_or_an_operator_resumes` and `a_finished_run_goes_on_with_more_steps` in the simulator, whose
seeds now also end with restarts after a stop, a finish or a hold; `python/tests/test_restarts.py`. The test that a restarted coordinator may reopen a run is gone with that rule.

**Cost.** New messages and entries. After a halt whose cause lay outside the script, such as a missing file, the same command needs `--resume`.
The hosts of `spareline run` on an existing run start only once a leader is elected.

**Attack.** Changed arguments and files ended halts and finishes that they must not, which is [fixed](a-requeue-ends-a-halt.md). The deleted test asserted the rule that was the bug.
`only_a_job_that_is_younger_than_a_stop_undoes_it` asserts the opposite. The checker's second end at one step is as strict as
before for any other step and after a resume, and a commit between the two ends changes the step. A finished sharded run is still reopened by the same command, to learn its steps: it commits nothing, and
[no longer saves again](a-finished-sharded-run-saves-again.md).
