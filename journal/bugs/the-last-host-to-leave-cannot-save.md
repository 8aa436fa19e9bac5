# The last host to leave cannot save

Ids: promises-c3. It is open.

**How it showed.** In seed 2020 of the promise check, five hosts got SIGTERM half a second apart, with steps of 50 ms and `min_groups = 1`. Four handed over and left, each before the next signal.
The fifth trained on alone until its own signal, tried to save for 120 s, and exited 0. The store had step 310 and the log 315. The status said so, and the next start replayed the five steps.

**Cause.** Each earlier signal is an ordinary drain when it arrives. A checkpoint is complete only with two copies on the hosts' disks, and only a complete one is uploaded, so a lone host can save nothing.

**No fix has been tried.** The leader cannot know that more signals will follow. A fix has to let the store stand for the second copy in a stop's last save, which changes what the log calls complete.

**Tests.** `hosts_that_are_told_to_end_in_turn_leave_the_last_step_in_the_store` is expected to fail.
