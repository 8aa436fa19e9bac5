# A start hook's sum over the loader covers one group

Id: 9c8-closing-s8. The independent test of the clients and connectors found it.

**How it showed.** A Lightning module counted the training loader's samples, and summed that over the ranks. It got 20 where DDP gets 40, and trained with that.

**Cause.** The loader gives one rank's share of all groups' data, but `reduce` covers one group.

**Fix.** After a start hook has read that loader to its end, a `reduce` that sums is refused, before any step. The remedy is to go through the dataset.

**Test.** `test_a_start_hooks_sum_over_one_groups_samples_is_refused`.

**Cost, and what stays.** The same sum by `all_gather`, by `torch.distributed` or in a later hook is not seen. To give each group all the data would make a hook's pass as many times slower as there are groups, and would contradict `len(loader)`.

**What its independent test found** (9c8-closing-w4). Lightning's own sum, as it sets up the validation, was refused too. Only the script's calls count now (`test_lightnings_own_sums_may_follow_a_read_of_the_training_loader`).
