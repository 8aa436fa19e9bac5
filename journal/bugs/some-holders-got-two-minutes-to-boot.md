# Some holders of committed steps got only two minutes

Ids: 9c8-K3, 9c8-ledger-5. The first was a known issue. The independent test of the core found the `hold`.

**How it showed.** The run rolled back after `sum_holder_s` if the steps were only on an absent spare, in a copy of a shard that the log does not list, in a sum that trailed its commit, or in the memory of paused hosts. A `hold` that was given while a step was in flight did not prolong the wait.

**Cause.** The wait was graded by how likely a host was to have the step.

**Fix.** Every host that may have it gets `boot_wait_s`. Only one that was dismissed before the step is left out. The short wait remains for a job whose slots are all filled by other machines.
The status now names paused hosts while a restore waits for them. A hold that names the step in flight counts.

**Tests.** `a_spare_that_has_kept_the_sums_gets_as_long_to_boot_as_a_worker`, `paused_hosts_with_the_only_state_get_as_long_too` and `a_hold_from_just_before_a_blackout_prolongs_the_wait`.
`a_new_leader_waits_for_a_copy_that_the_log_no_longer_lists` demanded the rollback within four minutes, which was this bug. It now demands that a holder which returns after 14 minutes is used, and the rollback within 17.

**Cost.** A spare that is gone for good, and was never drained, delays a rollback by 15 minutes. Hosts that fall silent can be waited for twice: before the restore for their memory, and after it for their disks. `spareline roll-back` ends either wait.

**What is left.** After `boot_wait_s` the run still falls back unattended, within the same bounds. It cannot tell a machine that is gone from one that is later still.

**What failed.** The longer wait for paused hosts first came without any word in the status, which an existing test of absent machines caught.
