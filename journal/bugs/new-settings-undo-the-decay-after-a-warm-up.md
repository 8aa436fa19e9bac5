# New settings undo the decay after a warm-up

Ids: 9c8-modes-1, 9c8-modes-3. Found by the test of the fix for 9c8-ops-7, which caused them. No release had them.

**How it showed.** `on_step` stepped a warm-up, and later a cosine or a `ReduceLROnPlateau`. After `--new-settings` the rate was 3 or 100 times too high. With `scheduler.step(epoch + i / iters)`, one update had the epoch's first rate.

**Cause.** The replay spread each scheduler's steps evenly, so the finished warm-up came last. Its rate replaced the present one whenever any scheduler said that it had given the latter.

**Fix.** Several schedulers are also replayed in turn, and the order that comes closest to the rates that they have noted is used. The rate is scaled by the ratio of the two replays. A scheduler's note stands in for the old replay only if it alone was replayed and may hide its settings. A finished scheduler keeps its own note, which the next change needs.

**Tests.** `test_schedulers_that_the_script_steps_in_turn` and `test_a_scheduler_that_is_given_fractions_of_epochs`.

**Cost.** Up to six more replays of the old settings. If the script passes an epoch to `step` and changes the schedule's shape, the first update has the ratio at a whole epoch. The script's next call corrects the rate.
