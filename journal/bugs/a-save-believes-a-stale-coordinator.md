# `checkpoint save` believes a stale coordinator

Ids: CONTROL-7.

**How it showed.** Only a follower that had been cut off for fifty steps answered during a save. The command printed the old step and exited 0.

**Cause.** It took a checkpoint whose age was 0 for the latest state, even from a status that no majority had confirmed.

**Fix.** An earlier step counts only in a confirmed status.

**Tests.** `only_a_leader_can_say_that_an_earlier_checkpoint_has_the_latest_state`.

**Cost.** None.

**Attack.** The original case was run again, and nothing else was tried.
