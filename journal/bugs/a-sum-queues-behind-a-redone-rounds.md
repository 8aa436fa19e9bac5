# A sum queues behind that of a redone round

Ids: stalls-d1.

**How it showed.** In the simulator, disks took 16 s to sync a sum, and a host died while a commit waited for them. The redone step committed before any disk had its sum, so a blackout could have lost it.
A [check that began early](a-return-waits-twice-for-a-slow-disk.md) did the same.

**Cause.** A sync cannot be taken back. The disks were still busy with the sum of the ended round, and the leader counted that time against the new sum.

**Fix.** Whenever its disk has synced another file, a host repeats that it is still writing the round's. The leader's wait for that file then begins anew.

**Tests.** `the_sum_of_a_redone_round_is_waited_for_although_it_queues_on_a_slow_disk` and `the_sum_after_a_short_check_is_waited_for_although_it_queues_on_a_slow_disk`, which both failed before.

**Cost.** Such a step commits later, by up to 21 s for each file that was ahead of its sum, and so can be over 30 s late. A disk that hangs syncs nothing, and still gets one wait.

**Attack.** Its author killed a host or the leader at every other second of such steps. A second reader ran about 500 staged runs on disks that take 2 to 16 s, each with up to three crashes, pauses, resets or holds.
None got stuck. Steps still committed without a sum, because [the wait ended too soon](a-wait-for-a-sum-ends-too-soon.md) or [the only disk left was behind](a-disk-that-is-behind-is-left-with-a-stripe.md). Both are fixed.
