# A run that can make no second copy trains on without a checkpoint

Ids: 9c8-K70. It was a known issue. So was 9c8-K5, which has the same cause.

**How it showed.** A run of one worker completed no checkpoint, not even at a stop. Nor did a lone group that was cut off from all other hosts, so the loss of its disk lost every step since the cut.

**Cause.** The store was the second node only in a stop, and only if two hosts had ever joined.

**Fix.** Once saves have wanted a second copy for `final_save_s`, and no host has made any, the store is the second node of every checkpoint. Each save still tries a host first. The next such checkpoint is listed only when the store has the last, so an outage fills no disk. A lone worker's stop saves through the store at once.

**Tests.** `a_lone_group_that_is_cut_off_saves_through_the_store_and_outlives_its_disk` and `a_lone_worker_saves_through_the_store_and_piles_up_nothing_while_that_is_down`. The simulator's checker now allows such a checkpoint after `final_save_s` without any other, and still only if no host could take the copy.

**Cost.** Those checkpoints do not survive the loss of that disk together with the store.

**What stays.** Without a store such a run still trains on with a warning and no checkpoint. The cut-off group still trains alone, and [those that try to join it are blamed](a-cut-off-group-outlasts-a-late-one.md). A copy still yields to gradients on a full link, and so does an upload.
