# Added groups stay without batches, and nothing says so

Id: 9c8-grown-3. Found by the test of the fix for 9c8-tally-1, which caused it.

**How it showed.** After a run that counts epochs had grown, the status said that all groups were at work. A script that then counted steps, as the manual advises, left the added groups without batches, and a resize to the present number did nothing.

**Cause.** The status knew only the participants, and only a change of the number of groups dealt the batches anew.

**Fix.** The status's summary says how many groups have a batch, and `spareline resize` says what growth brings. A script that no longer counts epochs has the batches dealt to all groups after its first step.

**Tests.** `added_groups_get_batches_once_the_script_counts_steps`, `the_summary_says_that_added_groups_have_no_batch`.

**Not taken.** A warning in the status would raise an alert for the rest of the run.
