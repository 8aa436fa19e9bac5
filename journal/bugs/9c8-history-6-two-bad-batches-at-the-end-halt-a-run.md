# Two bad batches before the last step halt a run

Ids: 9c8-history-6. Found by the independent test with a recorded load.

**How it showed.** A run of one group with NaN in its last two batches halted at step 18 of 20. The same two in the middle were skipped.

**Cause.** The other batches that a failing group tries were never beyond the last step, so all of them were the last batch.

**Fix.** Once that one has been tried, further distances look back. A load that fails still looks back only in the last step, since a cache may have the earlier batches.

**Test.** `test_controls_near_the_end_try_earlier_batches_too_but_loads_do_not`.

**Cost.** None.
