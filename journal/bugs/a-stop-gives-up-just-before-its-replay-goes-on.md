# A stop gives up just before its replay goes on

Ids: sums-d4, sums-d6. Both are open, and the first came with [stops2-d3](a-stop-during-a-hung-update-ends-unsaved.md).

**How it showed.** In the simulator, a run with exact kernels and `stored_sums = "sync"` lost power, and the holders of its sums stayed away. An operator's stop during the restore ended after 119 s without a checkpoint of the last step.
Before that fix it computed the steps again and saved after 141 s. No commit is lost, and the next start replays them.

**Cause.** The wait for a missing sum counts as a standstill. `final_save_s` and `sum_holder_s` are both 120 s, so a stop that comes first gives up just before the steps would be computed again.
A stop that came 30 s later did save.

**Fix.** None yet. One to try: in a stop, end the wait for the sum and compute the step again, and let a replay that then differs end the run as stopped, and not as halted. That would also cover a stop that comes late, which still halts with noisy kernels.

**Tests.** `an_operators_stop_saves_although_the_holders_of_a_synced_sum_stay_away` is expected to fail. It passes with that fix taken out.
So is `a_late_stop_does_not_halt_for_a_sum_that_the_next_job_brings`, for the stop that comes late (sums-d6).
