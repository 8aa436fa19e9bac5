# A drill's fault at a commit misses passes of the next step

Ids: steady-a1.

**How it showed.** On a loaded machine, `a_limit_on_the_gradient_norm_skips_a_step_whose_outlier_every_machine_confirms` skipped six batches and not eight. Two groups had sound gradients in the step in which all hosts were to begin miscomputing. One of them then got a hundred times the other's gradient in a check, and was rightly evicted.

**Cause.** The fault was in the drill. At the moment `commit` the leader held still, but it had told half of the hosts. Those could finish their next pass while the drill was still injecting the fault. 51cc3b88 has the same race, but it mattered only if the fault came between the two ranks of a group. A step beyond a limit is now [checked before it is skipped](one-machine-gets-sound-batches-skipped.md), so a difference between groups shows too.

**Fix.** While a `nan` or a `miscompute` waits for a commit, the leader reports that moment before it has told any host. Other faults strike halfway, as before. The test is unchanged.

**Tests.** `wrong_gradients_that_begin_at_a_commit_reach_every_pass_of_the_next_step` has passes that take no time. Without the fix, its scenario evicted a host in five of eight runs.

**Cost.** None outside drills.
