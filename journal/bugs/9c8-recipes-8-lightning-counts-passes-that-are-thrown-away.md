# Lightning's callbacks count passes that are thrown away

Ids: 9c8-recipes-8. Found by the independent test of the clients and connectors.

**How it showed.** With accumulation, a budget of samples ended a run after 2 steps in place of 4. A list of outputs had 13 entries for 10 steps.

**Cause.** Nothing undid what a warm-up pass or a failed attempt had left.

**Fix.** After such a pass, what `on_train_batch_end` has changed in callbacks is set back, and the module's lists that `on_train_epoch_end` names get their former length.

**Test.** `test_a_pass_that_is_thrown_away_is_in_no_count_and_no_list`.

**Cost, and what stays.** Each micro-batch copies those callbacks' small containers. The module's own counts, a pass that raises, and Hugging Face's hooks in a pass are as before. To undo more would repeat a set-up at first use.
