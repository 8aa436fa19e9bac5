# Lightning's callbacks count passes that are thrown away

Ids: 9c8-recipes-8. Found by the independent test of the clients and connectors.

**How it showed.** With accumulation, a budget of samples ended a run after 2 steps in place of 4. A list of outputs had 13 entries for 10 steps.

**Cause.** Nothing undid what a warm-up pass or a failed attempt had left.

**Fix.** After such a pass, what `on_train_batch_end` has changed in callbacks is set back, and the module's lists that `on_train_epoch_end` names get their former length.

A count in a hook of the pass was still 20 after 12 steps, under both trainers and without a fault. So each attribute that such a hook advances with `+=` is set back too, and so are the Lightning module's torchmetrics metrics.

**Test.** `test_a_pass_that_is_thrown_away_is_in_no_count_and_no_list` and the next, and `test_a_callback_counts_no_pass_that_is_thrown_away`.

**Cost, and what stays.** Each micro-batch copies those callbacks' small containers. Each pass copies those counts and the metrics' states. A pass that raises, a count in a module's tensor or container, and what Hugging Face's hooks log or append in a pass are as before. To undo more would repeat a set-up at first use.
