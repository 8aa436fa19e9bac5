# The last host to leave cannot save

Ids: promises-c3.

**How it showed.** In seed 2020 of the promise check, five hosts got SIGTERM half a second apart, with steps of 50 ms and `min_groups = 1`. Four handed over and left, each before the next signal.
The fifth trained on alone until its own signal, tried to save for 120 s, and exited 0. The store had step 310 and the log 315. The status said so, and the next start replayed the five steps.

**Cause.** Each earlier signal is an ordinary drain when it arrives. A checkpoint was listed only with two copies on the hosts' disks, and only a listed one is uploaded, so a lone host could save nothing.

**Fix.** In a stop of a run with a store, a shard for which no host can take a second copy is listed with one holder, and uploaded as usual. Such a checkpoint is complete only once the store or a second host has it.
Until then the status and the history do not show it, and it replaces no other. The history then names `(store)` as the shard's second node.

**Tests.** `hosts_that_are_told_to_end_in_turn_leave_the_last_step_in_the_store`, which was the expected failure and now has more shapes, and `the_last_hosts_only_copy_is_not_called_complete`.
The simulator's checker allows one holder only in a run with a store that is held or has ended. The two audits count the store only if the history has its `durable` event. Nobody else has read those changes.

**Cost.** That checkpoint has one copy on the disks until the run resumes. Without a store a lone host still saves nothing, since there is no second node.

**Attack.** Only by its author. Three real hosts got SIGTERM 3 s apart: the run ended 5 s after the last signal, resumed from its last step, and passed the audit.
