# New settings undo the decay of a second scheduler

Ids: 9c8-ops-7. Found by the independent test of the operator's tools.

**How it showed.** Spareline stepped a warm-up, and `on_step` an `ExponentialLR`. After a resume with half the rate, the rate was 100 times too high.

**Cause.** Three rules set the rate at a change of settings, each for one kind of scheduler. This one went back to the initial rate, and stepped only Spareline's schedulers again.

**Fix.** One rule, in `training/new_settings.py`. Spareline's schedulers, and each `LRScheduler` that the script or a trainer steps, are replayed up to their own counts, with the old settings and with the new. Values that the replays leave different become the new ones, and the rate is multiplied by their ratio. If the old rate is needed and is 0 or unknown, the run halts before the step. This also covers `OneCycleLR`, `SWALR` and rates that are tensors.

**Tests.** `test_schedulers_that_share_the_rate_or_hide_their_settings`, `test_one_of_pytorchs_schedulers_whoever_steps_it` and `test_a_rate_that_cannot_be_computed_is_refused`.

**Cost.** Each change of settings replays the schedulers four times, twice for the first pass and twice for its update. A plain `LambdaLR` takes one step for that. A scheduler that writes to the weights must now be stepped in `on_step`.

**Not taken.** The ratio alone is 1 for a scheduler that hides its settings. Replaying the script's other objects that have a `step()` could prune or average the weights again.
