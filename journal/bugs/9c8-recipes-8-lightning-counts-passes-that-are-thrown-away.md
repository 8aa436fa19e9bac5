# Lightning's callbacks count passes that are thrown away

Ids: 9c8-recipes-8. Found by the independent test of the clients and connectors.

**How it showed.** With accumulation, a budget of samples ended a run after 2 steps in place of 4. A list of outputs had 13 entries for 10 steps.

**Cause.** Nothing undid what a warm-up pass or a failed attempt had left.

**Fix.** After such a pass, what `on_train_batch_end` has changed in callbacks is set back, and the module's lists that `on_train_epoch_end` names get their former length.

A count in a hook of the pass was still 20 after 12 steps, under both trainers and without a fault. So each attribute of a callback that such a hook advances with `+=` is set back too, and so are the Lightning module's torchmetrics metrics.

**What failed.** To set back the module's own numbers hid them from the check that refuses such a count, although training may read it. To set a metric back after each warm-up pass did the same, so that now waits until the warm-up is over.

**Test.** `test_a_pass_that_is_thrown_away_is_in_no_count_and_no_list` and the next, and `test_a_callback_counts_no_pass_that_is_thrown_away`.

**Cost, and what stays.** Each micro-batch copies those callbacks' small containers. Each pass copies those counts and the metrics' states. A pass that raises, a count in the module, and what Hugging Face's hooks log or append in a pass are as before. To undo more would repeat a set-up at first use.
