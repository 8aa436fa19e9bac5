# A later hold lets a held run train on

Ids: 9c8-control-1. Found by the independent test of the control plane.

**How it showed.** `hold --after 5000` on a held run printed "the run will hold". The run trained at once, and retention deleted the checkpoints that the hold was to keep.

**Cause.** A hold replaced the one before, even if that had been reached. The drills step a run on in this way.

**Fix.** `hold --after` sends a command of its own. The leader refuses it if it would put off a hold that the run has reached, or reaches with the step in flight. `--release` sends the former command.

**Tests.** `a_later_hold_releases_no_run_and_a_resumed_one_confirms_its_saved_step`.

**Cost.** A new command in the protocol. A script that steps a held run on needs `--release`.
