# A shared validation halves a metric

Ids: 9c8-trainers-11. Found by the independent test of the connectors.

**How it showed.** A confusion matrix that `validation_step` updated but did not log counted 40 of 80 samples.

**Cause.** Only the logged values decided whether the groups share a validation.

**Fix.** They do not share it if its first batch has updated another metric or changed an attribute of the module, or if the step calls a function that writes files.

**Left.** A list that only a later batch fills, or that lies outside the module, is not seen.

**Test.** `test_what_a_validation_keeps_has_all_batches`.

**Cost.** Such a validation takes as long as on one group.
