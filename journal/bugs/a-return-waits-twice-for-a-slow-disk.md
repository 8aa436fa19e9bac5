# The step of a return waits twice for a slow disk

Ids: seeds-c3.

**How it showed.** With passes of 20 s and disks that take 14 s to sync a sum, the step in which a group returned was over 30 s late: seeds 187366, 7100465 and 7115735.

**Cause.** The leader waited until the round's sum was on a disk, and only then ordered the first check of the new process. The check ends that round, so the sum was thrown away, and the next one was waited for again.

**Fix.** That check begins as soon as its pass covers the rest of the leader's wait. An earlier start would queue the second sum behind the first, and the commit might then give up on it.
Other samples still wait, because a step that a hung disk has made late must not get one.

**Tests.** `the_check_of_a_group_that_returns_goes_on_beside_a_slow_sync`, which failed before.

**Cost.** None is known.

**Attack.** Its author first let every sample begin early, and took that back for the reason above. A second reader killed the returning host, another one or the leader at every other second of that step,
and made the new process's first pass the longest. The check then began too early, and [the step committed without its sum](a-sum-queues-behind-a-redone-rounds.md), which is fixed.

**Still open.** Every round that is redone gets a wait of its own, of up to 21 s. So a late step that goes on without its new process still waits twice, as in seed 8002522.
[A trial](a-return-is-a-pass-late.md) now comes before the exchange, which mends that for the returns that have one. The others are listed with checks-a1.
