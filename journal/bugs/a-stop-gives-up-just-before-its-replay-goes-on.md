# A stop gives up just before its replay goes on

Ids: sums-d4, sums-d6. The first came with [stops2-d3](a-stop-during-a-hung-update-ends-unsaved.md).

**How it showed.** In the simulator, a run with exact kernels and `stored_sums = "sync"` lost power, and the holders of its sums stayed away. An operator's stop during the restore ended after 119 s without a checkpoint of the last step.
Before that fix it computed the steps again and saved after 141 s. No commit is lost, and the next start replays them.

**Cause.** The wait for a missing sum counts as a standstill. `final_save_s` and `sum_holder_s` are both 120 s, so a stop that comes first gives up just before the steps would be computed again.
A stop that came 30 s later did save.

With noisy kernels, such a late stop ended in a halt, because the wait for the sum was over first (sums-d6).

**Fix.** A stop waits for the holder of a synced sum only as long as it waits for any absent host, which is half of `final_save_s` and at most 60 s. After SIGTERM it waits for `holder_wait_s`.
It then computes the step again, under the usual comparison with the log. Once that is known to differ, the wait is as long as before.
Where a replay would halt because it has given up a sum, a stop ends as stopped and unsaved. The next job tries that sum again.

**Tests.** `a_stop_saves_although_the_holders_of_a_synced_sum_stay_away` and `a_late_stop_does_not_halt_for_a_sum_that_the_next_job_brings` were the expected failures.
Both now have SIGTERM too, and the second has synced sums, the backend's all-reduce and the next job. `a_stop_with_noisy_kernels_saves_if_the_holders_of_a_sum_return_in_time` guards what worked before.

**Cost.** With noisy kernels, holders that return after the shorter wait cost a second restore.

**Attack.** Its author ran 96 staged stops: exact and noisy kernels, an operator and SIGTERM, early and late, and with a change of leader, the crash of a host or a `resume` in between.
Every stop with exact kernels saved, every one with noisy kernels ended unsaved and without a halt, and the next job always trained on.

A second reader staged 24 more with noisy kernels, and resumed each run the moment it had ended, in some with its hosts cut off from the coordinators. No diverged state was saved or trained on.
Where the holders stayed away for another `sum_holder_s`, the resumed run halted as any replay does, and it trained on once they were back. Under `accept_divergence` every stop saved.

That reader found the two moved tests as strict. They stage the same faults, and the first also demands the ending. The holders of the second return after 600 s, which is after the stop's limit.
