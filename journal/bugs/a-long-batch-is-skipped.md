# A long batch is skipped

Ids: 9c8-K12. It was a known issue.

**How it showed.** A sound batch that took 20 s longer than usual stalled the run three or four times, and was then skipped.

**Cause.** A second lateness on the same host counted as a hang, although that host's first pass had ended.

**Fix.** Once a late pass has come to an end in the process that began it, the next try gets four times its excess. Only a pass that
outlasts the limit of a hang counts against its batch: `load_batch_s` or ten steps, or `user_code_s` while it keeps calling modules.
The tries grow, and do not take a measured time, because a pass with collectives is called off and never shows its length.
A pass that is still running earns the next one nothing, so a batch that hangs its processes still stalls no step for 30 s.

**Tests.** `a_batch_that_overruns_late_max_is_trained_on_unless_it_hangs` and `test_a_batch_that_is_late_on_every_host_keeps_no_group_out[2]`. Both demanded the skip before.

**Cost.** All groups wait for a long batch, as under DDP, and for the tries that were too short. A batch that deadlocks a group's collectives can be called off,
and so looks long. It now stalls the run for `load_batch_s` on each of two machines before it is skipped.
`a_batch_that_never_ends_is_skipped_before_it_has_taken_every_group` allows for those two waits. Its 120 s could be met only by skipping a sound batch of 40 s too.
