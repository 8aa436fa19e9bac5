# A check hides how long exchanges take

Ids: gradients-a3, in the [fix of known-20](a-dead-path-stalls-the-run-for-over-30-s.md).

**How it showed.** In the simulator every exchange stood still for 3 s, and later for 6 s, which is within the limit. After one step with a check, each of the 20 longer ones was redone.

**Cause.** The leader kept the standstill of the round that committed, and the round of a check exchanges nothing. That zero was the shortest of the last nine. So is that of a lone group's step.

**Fix.** The round of a check keeps the standstill of the round before it, and a lone group's step is left out.

**Tests.** `a_check_does_not_make_the_leader_forget_how_long_exchanges_stand_still` and `a_lone_group_says_nothing_about_how_long_exchanges_stand_still`.

**Cost.** None.

**Attack.** A second reader tried the opposite in the simulator: [waits that are no exchange counted as one](a-slow-disk-lengthens-the-stall-of-a-dead-path.md), which is fixed.
