# A hang in a group that the quorum needs costs minutes

Ids: 9c8-K51, which is open, and 9c8-oncall-2. Found by a reading of the guarantees.

**How it showed.** In a run at `min_groups`, one hung rank of a sharded group held up the step for a minute and ten steps, beside a free spare. Without a spare, a hung process is killed after five minutes.

**Cause.** A spare cannot prepare beside a sharded group, so only the limit for a run in which nobody has finished applied.

**What was tried.** Once another group had finished and a spare was free, a rank without a sign of work got a step and `late_max_s`.
The independent test of that fix had one group of two recompile for 35 s, with a collective in the optimizer. Before, the step just waited. Now sound workers were evicted four times, and their replacements compiled again.
A long backward pass can be as silent, so the fix was taken back.

The five minutes without a spare stay. The only remedy there is to kill a process that may be saving something, and that nobody may start again.
So do the 30 minutes of a sharded group in a declared evaluation that no other group takes over, since the loss of a rank would abort it.

**Tests.** `a_hang_in_a_sharded_group_that_the_quorum_needs_costs_under_30_s_if_a_spare_is_free` is expected to fail.
