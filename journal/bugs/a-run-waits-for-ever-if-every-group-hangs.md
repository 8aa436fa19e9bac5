# A run waits for ever if its only group hangs, or a rank in every group

Ids: known-15, known-39, and the host that hangs in the idle check of a paused run.

**How it showed.** Nothing committed beside healthy spares, for 30 minutes or for ever. If the last update hung, the job never ended.

**Cause.** A deadline came only from peers that had finished, and a late host was never evicted at the quorum. A host with the only copy
of a slice kept its slot, and nothing ever ended a hung process.

**Fix.** `check_standstill` gives each of a trainer's tasks a limit that needs no peer, also in a paused run. The host is given up but lives on,
so a spare can copy its state, or it can finish after all. `leader/faults/hangs.rs` has the rest: the process is killed if the pause lasts, each further try
gets four times as long, and the fourth hang in a row halts the run. The limit of a lone group's update grows too. It was fixed, so by our reading an update that
always took longer was restored in a loop.

**Tests.** `testing/sim/tests/hangs.rs`, and `test_a_job_finishes_although_every_group_hangs`.

**Cost.** A healthy pass that shows [no work](a-long-save-is-taken-for-a-hang.md) for over a minute and ten steps on every group is thrown away once, and up to three times if it takes over 16 minutes.
The same goes for such an evaluation outside `run.evaluating()`, which without a spare is killed after five minutes and replayed. The protocol has a new notice.
An operator's stop still waits for no restore, so if the last update hangs everywhere it [ends unsaved](a-stop-during-a-hung-update-ends-unsaved.md), and the next start replays the step.

**Attack.** Healthy scripts were run with shortened limits. A long save outside `run.evaluating()` was killed with status 0, and a long `on_step` cost a restore: [hangs-a1](a-long-save-is-taken-for-a-hang.md).
These held, with the right weights: a lone group's silent block at the last step, inside `on_step`, and in a sharded group beside a spare. A real hung GPU was not tried.
