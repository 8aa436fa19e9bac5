# A dispute waits ten minutes for a spare that has nothing to try

Ids: promises-d1.

**How it showed.** In seeds 3003 and 3013 of the promise check's family `losses`, two groups with FSDP2 disagreed about a gradient, and a spare had soon been tried on both sides.
The run then retried the step for over ten minutes before it halted, and its status said that all groups were at work. The documents promise that halt after `step_retry_s`, one minute. Nothing wrong committed.

**Cause.** The run waits ten times as long while a spare gets ready. It counted as such every spare that had given a result in the dispute, because a host that has lost its slot may next be tried on the other side.
That stayed so after both sides had been tried.

**Fix.** Such a host counts only while a slot may still have to change hands, or a new holder's result is missing.

**Tests.** `a_dispute_that_spares_have_not_settled_halts_without_waiting_for_more`, which sees no halt in time without the fix. With it, seed 3003 halted after 99 s in place of 744 s.

**Cost.** None, but a fault that would have passed by itself between the first minute and the tenth now halts the run, as documented.

**Attack.** Its author and a second reader went through it by reading only. A spare that needs over a minute to get ready, and then the other side's turn, still get the longer wait.
The change can only bring a halt forward, so it lets nothing commit that did not before.
