# Samples were rare, and the default reduction hid damage

Ids: 9c8-K17, 9c8-K18, 9c8-C8. Found by the audit of the known issues and of the promises.

**How it showed.** By reading. `"auto"` chose NCCL's all-reduce for noisy kernels, in which a small flip on the network commits. `sample_share` had been halved. One slow sampled step put the next off by up to 200,000 steps, where the manual said 2,000.

**Cause.** The first two were [chosen for speed](../what-the-checks-cost.md). The interval was a multiple of the last sample's cost, faults included, and early samples could add four intervals.

**Fix.** `"auto"` is the ordered reduction, unless a stored run has already chosen the other. The share is 0.002 again. A sample counts as at most four steps, and early ones add nothing beyond that. Only two slow samples in a row on a stream count for more, since a seek there can take hours.

**Tests.** `a_new_run_uses_the_backends_sum_only_if_it_is_told_to` and `a_slow_sampled_step_puts_the_next_sample_off_by_at_most_2000_steps`.

**Cost.** Samples take 0.2% of a run and not 0.1%, and more where one really costs over four steps. On noisy GPUs each worker connects to all groups, and [the exchange does more work](../two-reductions.md). That was not measured again. With the checksums of 9c8-K15, the planner has 44 ms more in each step, and its projection falls from 90.0% to 89.3%.
