# `--from-store` cannot go on after an augmentation has changed

Id: 9c8-epochs-10. Found by the independent test of epochs.

**How it showed.** The run was refused, and every remedy began the data anew.

**Cause.** The digests of 9c8-ops-10 cannot tell another augmentation from another dataset.

**Fix.** A loader reads four samples with two seeds, and a checkpoint notes a digest of each field that the seed leaves alone. The data goes on if the fields that neither run draws at random are equal, and one of them differs between the samples.
For any other change the refusal names `skip_checks("same-samples")`.

**Tests.** `test_another_random_augmentation_goes_on`, `test_augmented_data_needs_labels_that_show_it_to_be_the_same`, `test_a_dataset_with_another_augmentation_can_go_on`.

**Cost.** The warm-up reads eight more samples. Another augmented dataset passes if it has the same length and the same four labels or indices. Nothing tells it from another augmentation, so the run says what it has assumed.

**Still open.** Samples without a label, a change that is not random and an earlier version's checkpoint need that call. A batch function and a stream have no such remedy.
