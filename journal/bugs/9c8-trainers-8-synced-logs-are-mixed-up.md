# Synced logs are mixed up

Ids: 9c8-trainers-8. Found by the independent test of the connectors.

**How it showed.** With `sync_dist=True`, a value that was always 100 but logged only for some batches came out as 50. A mean with uneven `batch_size` was five times too large. Sums from `on_train_batch_end` and `on_train_epoch_end` were halved.

**Cause.** The groups' values were matched by position and not weighted. Hooks after the commit have no exchange.

**Fix.** A value's place follows from its name, and a tag counts the groups that have logged it. An epoch's mean travels as a weighted sum and a weight.

**Not fixed.** A sum from a hook after the commit is now the main group's times the number of groups, with a warning. That is exact only if all groups log the same value, as in the original case, which therefore passes.
The other groups end an epoch only after the main one has saved, so their values do not exist in time. The copy in `open_bugs` now logs values that differ.
A name also counts only once the main process has logged it, and two names that only some groups log can meet in one cell.

**What failed.** A count-min table of 12,288 floats had no such meetings. But the size of a step's sum is a setting of the run, so no stopped Lightning run resumed.

**Weighed, and not built.** To refuse a synced sum after the commit would stop the original case, whose sums are exact, and means there are in very many scripts.
To send the values with the next gradient misses an epoch's last step, and logs each step's value too late.
A shared evaluation cannot collect them, since any group may get any part.
To read them from the other groups' stores would work for `on_train_batch_end`, with a wait for every group in every step. It would not help `on_train_epoch_end`.

**Test.** `test_synced_values_are_matched_by_name_and_weighted`.

**Cost.** A step with synced values reads the table from the device.
