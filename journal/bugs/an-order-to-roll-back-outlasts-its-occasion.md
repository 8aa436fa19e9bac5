# An order to roll back outlasts its occasion

Ids: 9c8-K6. It was a known issue.

**How it showed.** `spareline roll-back` was given to a held run whose replay then needed no rollback. After a second blackout the order lifted every wait and bound, also for a checkpoint that had been pinned since.

**Cause.** Only a commit, a save or a stop ended the order.

**Fix.** The run state notes when a replay has reached the last commit since the order. The next restore then ends the order, unless that replay came to another state.
The independent test of this fix (sums-1) found that the order still stood if paused hosts woke with their state in a held run, where nothing is replayed or committed.
The leader now logs that each rank's state is on a live host, which counts like such a replay. A pin ends the order at once, as a save does.

**Tests.** `an_order_to_roll_back_that_was_not_needed_does_not_cut_the_next_wait_short`, `an_order_to_roll_back_lapses_if_the_hosts_wake_with_their_state` and
`an_order_to_roll_back_does_not_cover_a_checkpoint_that_is_pinned_after_it`.

**Cost.** A new field in the run state, and a new kind of entry. An operator who pins after the order must give it again.

**Not taken.** Ending the order as soon as the replay arrives would halt `spareline run --roll-back` with a changed script, because its last state and its passes are compared only after that.
