# A slow disk lengthens the stall of a dead path

Ids: stalls-d2, in the [fix of known-20](a-dead-path-stalls-the-run-for-over-30-s.md).

**How it showed.** In the simulator, with disks that take 17 s to sync a sum, a dead path made a step 31 s late instead of 12 s. A check in every step lengthened the stall too.

**Cause.** The leader took all time in which hosts had their gradients and made no progress for a standstill of the exchange. A wait that every step has thus raised the limit for a redo.

**Fix.** That time is not counted once all hosts have voted, or while a checker computes. A check may cut an exchange short, so its step counts as no less than the usual one.

**Tests.** `waits_for_a_disk_or_a_check_in_every_step_do_not_lengthen_the_next_stall`, which failed before.

**Cost.** While every step has a check, the usual standstill does not shrink.

**Attack.** Its author tried syncs of up to 21 s, with and without checks. The dead path then cost at most what it does without them. A second reader only read the fix, and found nothing.
