# A run that can make no second copy trains on without a checkpoint

Ids: 9c8-K70. It was a known issue. So was 9c8-K5, which has the same cause.

**How it showed.** A run of one worker completed no checkpoint, not even at a stop. Nor did a lone group that was cut off from all other hosts, so the loss of its disk lost every step since the cut.

**Cause.** The store was the second node only in a stop, and only if two hosts had ever joined.

**Fix.** Once saves have wanted a second copy for `final_save_s`, and no host has made any, the store is the second node of every checkpoint. Each save still tries a host first. The next such checkpoint is listed only when the store has the last, so an outage fills no disk. A lone worker's stop saves through the store at once.

**Tests.** `a_lone_group_that_is_cut_off_saves_through_the_store_and_outlives_its_disk` and `a_lone_worker_saves_through_the_store_and_piles_up_nothing_while_that_is_down`. The simulator's checker now allows such a checkpoint after `final_save_s` without any other, and still only if no host could take the copy.

**Cost.** Those checkpoints do not survive the loss of that disk together with the store.

**Without a store.** A save now has a deadline: `boot_wait_s`, at least five times `final_save_s`, and one interval. After it, no step commits while live hosts try to copy that save. This frees a full link, and pauses a group that is cut off until the cut heals.
A hold or a stop still gets its last two steps. We first allowed one, and a stop never ended. The test is `a_cut_off_group_without_a_store_waits_for_its_overdue_checkpoint`. It also checks that the state is `paused`, which at first it was not. None stages a full link. The cost is that pause, also if the only other disk hangs.

**What stays.** A worker with no live peer and no store trains on, since a pause would bring no copy. With noisy kernels it waits once the gradient log has 10,000 steps. Until the deadline, [those that try to join a cut-off group are blamed](a-cut-off-group-outlasts-a-late-one.md). An upload still yields to gradients.
The deadline is not in the log, so a new leader trains on for as long again (9c8-ledger-4). `a_new_leader_goes_on_waiting_for_an_overdue_checkpoint` is expected to fail. We have tried no fix.
