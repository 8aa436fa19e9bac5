# Another dataset of the same length is accepted

Ids: 9c8-ops-10. Found by the independent test of the operator's commands.

**How it showed.** A resume and `--from-store` both began other data at its sample 40, without a word.

**Cause.** A loader's facts were its length, its batch size and `shuffle`.

**Fix.** Each worker reports rough digests of four samples, or of a batch function's first two batches. One must be the run's. Samples that do not repeat are left out. `--new-settings` accepts others, since another augmentation looks like other data.

**Tests.** `test_a_dataset_is_known_by_its_samples_unless_it_draws_them_unseeded`, `test_other_data_is_refused_or_begins_at_its_beginning`, `test_another_order_or_another_unsaved_buffer_is_refused`.

**Cost.** An edited augmentation needs `--new-settings`. Runs and checkpoints of earlier versions have no such digests.
