# A long replay has no `Commit.samples`

Id: 9c8-data-12. The independent test of the data showed it.

**How it showed.** After a power cut 10,050 steps from the last checkpoint, `on_step` got `None`, and the run halted.

**Cause.** The count was dropped with the step's digests.

**Fix.** The step log keeps the counts for the whole run, as spans. The manual now names the limit of 10,000 stored sums (9c8-C2), which stays.

**Test.** `a_long_run_knows_how_many_samples_each_step_has_had`.

**Cost.** 16 bytes of run state for each change of the count.
