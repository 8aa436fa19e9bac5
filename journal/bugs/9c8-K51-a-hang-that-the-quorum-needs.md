# A hang in a group that the quorum needs costs minutes

Ids: 9c8-K51. Found by a reading of the guarantees.

**How it showed.** In a run at `min_groups`, one hung rank of a sharded group held up the step for a minute and ten steps, beside a free spare. Without a spare, a hung process is killed after five minutes.

**Cause.** A spare cannot prepare beside a sharded group, so only the limit for a run in which nobody has finished applied.

**Fix.** Once another group has finished and a spare is free, such a rank gets a step and `late_max_s`. A sign of work, a first step or a recent hang gives it the old limit, so work that is only slow gets done in the second try.
The five minutes without a spare stay. The only remedy there is to kill a process that may be saving something, and that nobody may start again.
So do the 30 minutes of a sharded group in a declared evaluation that no other group takes over, since the loss of a rank would abort it.

**Tests.** `a_hang_in_a_sharded_group_that_the_quorum_needs_costs_under_30_s_if_a_spare_is_free`.

**Cost.** In such a run, a pass that is 20 s late without any sign of work costs its host the slot, and the run a pause for the spare's start. A new leader forgets that this has happened.
