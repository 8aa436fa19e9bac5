# A skipped batch hides a step from the script

Ids: DATA-8.

**How it showed.** No process failed, but for each step in which another group's batch was skipped, `commit and run.is_main` was true
nowhere. An evaluation that was due in such a step was lost, and the best model changed.

**Cause.** The main group checked the bad batch, and raised too. That pass never reached `run.step`. The step then committed with the
group's earlier gradient, and the host applied it between two passes.

**Fix.** If a step commits with a host's gradient, and that host's latest pass has raised, the body gets the host's own batch once more.
That gradient is thrown away, and `run.step` applies the step and returns its `Commit`. We did not have the host compute its batch again
before its vote, because a check may already have confirmed the first gradient.

**Tests.** `test_the_main_process_sees_a_step_in_which_its_check_has_raised`.

**Cost.** One more pass after a step in which a check has raised, for which the other groups wait.

**Attack.** A model with BatchNorm ran in three groups with five bad batches, three of them in one step. With a batch function, with a
stream and on the fake GPU, the main process logged each step once, and nobody was evicted. The fake GPU's weights had the sums of the CPU's.
Two FSDP2 groups with unreadable batches logged each step once too.
If the repeated pass raises too, the step is still applied without the body, as it is when the main process dies.
