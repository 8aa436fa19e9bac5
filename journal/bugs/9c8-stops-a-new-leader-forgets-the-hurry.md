# A new leader forgets that a stop is hurried

It was a known issue.

**How it showed.** If the leader changed during `stop --now` or `stop --preempt`, the stop waited `final_save_s` for workers that nobody was starting.

**Cause.** Only the leader that had received the command knew which kind of stop it was.

**Fix.** The run state already lists the latest commands with their answers. Every leader looks up the last stop there, and the flag is gone.

**Tests.** `a_new_leader_knows_whether_the_stop_is_hurried`, which also demands that a plain stop still waits.

**Cost.** None. A stop that 4,096 later commands have displaced counts as a plain one.
