# A bad sample keeps a run from starting

Ids: DATA-22.

**How it showed.** With one damaged sample in the first batch, every host crashed in its warm-up. Anywhere else, that batch would have
been skipped.

**Cause.** The warm-up always loads the same batch, and did not catch an exception.

**Fix.** A dataset or a batch function that raises there is asked for up to seven other batches. A host that has taken another batch
leaves out the comparison of its warm-up gradient with other hosts'. An exception from the loop's body in the warm-up still ends the
process, because it is nearly always a mistake in the script.

**Tests.** `test_a_bad_sample_does_not_keep_a_host_from_warming_up`.

**Cost.** A dataset that always raises is tried eight times before the error shows.
