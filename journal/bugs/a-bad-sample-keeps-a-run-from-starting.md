# A bad sample keeps a run from starting

Ids: DATA-22.

**How it showed.** With one damaged sample in the first batch, every host crashed in its warm-up. Anywhere else, that batch would have
been skipped.

**Cause.** The warm-up always loads the same batch, and did not catch an exception.

**Fix.** A dataset or a batch function that raises there is asked for up to seven other batches. A host that has taken another batch
leaves out the comparison of its warm-up gradient with other hosts'. If the step of `run.train` raises in the first warm-up pass of an
unsharded model, and again on the same batch, it gets one other batch. A mistake in the script raises there too, or only once, and ends the process.

**Tests.** `test_a_bad_sample_does_not_keep_a_host_from_warming_up`.

**Cost.** A dataset that always raises is tried eight times before the error shows.

**Attack.** The test fails without the fix. A first batch of NaNs did no harm. A step that raised on the first batch, as it does for a label
that is out of range, still kept the run from starting. That is fixed, and `test_a_step_that_raises_on_the_warmups_batch_does_not_prevent_the_start`
shows it. A first batch that changes during the run is [data-a3](a-changed-first-batch-keeps-hosts-out.md).
