# A stop during a hung update ends unsaved

Ids: hangs-a2. It is open.

**How it showed.** In the simulator the only group hung in the update of step 5, and an operator stopped the run. It ended with no checkpoint of that step, beside healthy spares.

**Cause.** No host has the state after that step, so only a restore and a replay could make it. `finish_hold` waits for those at a script's last step, but never for an operator's stop, which must end the job soon.

**Fix.** None was tried. No commit is lost, because the next start replays from the newest checkpoint.

**Tests.** `a_stop_saves_the_last_step_although_its_update_hangs_everywhere` is expected to fail.
