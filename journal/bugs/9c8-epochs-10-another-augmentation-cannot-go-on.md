# `--from-store` cannot go on after an augmentation has changed

Id: 9c8-epochs-10. Found by the independent test of epochs. Partly fixed.

**How it showed.** The run was refused, and every remedy began the data anew.

**Cause.** The digests of 9c8-ops-10 cannot tell another augmentation from another dataset.

**Fix.** The refusal names `skip_checks("same-samples")`, with which a loader's data goes on.

**Test.** `test_a_dataset_with_another_augmentation_can_go_on` in `test_from_store.py`.

**Still open.** The default refuses, since accepting would bring back 9c8-ops-10. A batch function and a stream have no such remedy.
