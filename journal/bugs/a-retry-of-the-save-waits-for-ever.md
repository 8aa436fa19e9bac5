# A retry of the final save waits for ever

Ids: ending-b1.

**How it showed.** One of two machines was lost after the last step, and then the process that was saving the model was killed. Its launcher reopened the run,
and waited without a limit for the hosts of `min_groups`.

**Cause.** The restore for another try had the quorum of any other restore, although it computes nothing.

**Fix.** While launchers retry and the last step has a checkpoint, the leader's quorum is one group. Hosts that are too few for `min_groups` may load only that checkpoint,
because they could not replay from an older one. If the restore stands still for `user_code_s`, the launcher exits 1 and says what is missing.

**Tests.** `test_one_group_is_enough_to_save_again` and `test_a_job_fails_if_the_hosts_for_another_save_never_come`.

**Cost.** A retry whose hosts take longer than `user_code_s` to start fails, and needs the same command again.

**Attack.** By the code, the first limit ended when the load began, so a machine that was lost during the load left the launcher waiting for ever again. It also applied to the
last save of a run that had since been given more steps. The clock now runs whenever the restore makes no progress, and not once the run has trained on. Two unit tests in `machine/ending.rs` state both.
`test_one_group_is_enough_to_save_again` fails with the program from before the fix.
