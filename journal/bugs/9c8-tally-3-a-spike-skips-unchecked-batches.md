# A spike skips batches that nobody has recomputed

Ids: 9c8-tally-3. Found by the independent check of the clients' record.

**How it showed.** With `loss_spike_factor`, one pass of a stand-in or of a lone group was once three times too large. All sound batches of the step were skipped.

**Cause.** The checks before a skip were a ring over the groups' own batches. It lacked those of stand-ins and made-up ones, and was empty for one group.

**Fix.** Each group checks every part that the next one has computed. A lone group retries the step before it skips. The same goes for a sum that overflows.

**Test.** `a_passing_spike_of_a_lone_group_or_a_stand_in_gets_no_batch_skipped`.

**Cost.** A true spike takes one more pass for each further part of a group, or one more try in a lone group.

**What is left.** A lone group's error that repeats, and is no outlier, still passes for a spike, since no spare is asked. So does one in a step that was retried for another reason.
