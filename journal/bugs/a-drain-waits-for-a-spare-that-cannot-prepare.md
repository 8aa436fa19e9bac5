# A drain waits for a spare that cannot prepare

Ids: known-45, stalls-d3.

**How it showed.** `drain --wait` never returned for a rank that broadcasts a random value in its set-up. Nor did it for a rank with a set-up of over 128 MiB, if the quorum needed its group.

**Cause.** Such a spare can get ready only together with the group. The leader did not notice the first kind, and never took a group out of a run at its quorum.

**Fix.** If the spare of a leaving host has been blocked in its set-up for 5 s, or is known to need its group, the next commit takes the group out and the spare gets the slot.
In a run of one group no other group has the state, so the drain is refused if the rank is known to need its group.
A paused run may put a drained host to work again. For up to 60 s it does not, while a new holder of a slot has no state yet or a holder has announced a restart.

**Tests.** `test_the_drain_of_a_rank_whose_set_up_cannot_be_repeated_ends`, with both kinds. `a_drained_host_leaves_the_slot_of_a_mate_that_starts_over_with_its_successor` and
`a_drained_host_of_a_sharded_model_fills_in_at_once_for_one_that_has_crashed` hold that wait from either side.

**Cost.** A run at its quorum pauses until the group is back, as it did when the operator killed the host.

**Attack.** In a run of one group, the drain of a rank that broadcasts a random value was accepted and never ended, and the status showed only a resync at 0%. The leader cannot know that kind before a spare has tried.
The status now gives the cause and the remedy: see `test_the_status_says_why_such_a_rank_cannot_leave_the_only_group`. The drain itself still waits, as one does that has no spare.
Both cases of the first test fail without the fix. In one run with it, the drained host was given the slot of its mate, which was starting over, and so had to start over itself. That cancels a drain, and is the reason for the 60 s.
A second reader found that this wait at first applied to every pause (stalls-d3). In the simulator, a plain crash at the quorum then stalled the run for over 30 s beside a drained host that could have filled in. Another read that fix, ran nothing new, and found nothing.
A mate that takes over 60 s to start can still lose its slot to the drained host, so use `--wait`, which repeats the drain.
