# A power cut gives up the last committed step

Ids: 9c8-K1. Found by the project itself, which had [chosen it for speed](../sums-behind-the-commit.md).

**How it showed.** With default settings and noisy kernels, a power cut that lost no disk rolled back a step whose `Commit` the script had had.

**Cause.** With `"auto"`, a commit waited only for the sum of the step before.

**Fix.** With `"auto"`, the commit's own entry lists its sum, so each stripe has been synced once. The lane's second copy is written at the same time, and only the next commit waits for it.
The keeper's copy still leaves after the commit. The former rule is now `"trailing"`. [What happens if a disk fails](9c8-K2-steps-commit-without-a-sum.md) is the other half.

A vote waits for its own disk for a quarter of its round, between 50 ms and `sum_write_s`, and then the leader waits for either disk of the pair.
If votes always waited, the slower disk would set the pace. If they never did, every report would follow its vote, linger 50 ms in a relay, and wake the leader by itself.

**Tests.** `a_power_cut_at_any_moment_gives_up_no_committed_step`, `the_slower_disk_of_a_stripe_does_not_set_the_pace` and `test_a_kill_of_everything_while_the_disks_hang_redoes_no_step`.
In every seed, the checker now demands at each commit of a noisy step that simulated disks have synced all of its stripes.

**Cost.** A sync in each step, as far as the last backward pass does not hide it. These are the planner's projections for 48 groups of 512 and steps of 5 s:

| `stored_sums` | The wait in each step | Share of plain PyTorch |
|---|--:|--:|
| `"trailing"` | 0 | 97.9% |
| `"auto"` | 443 ms | 90.0% |
| `"sync"` | 768 ms | 85.0% |

The planner's run that restarts from asynchronous saves keeps 92.3%, so the default is now behind it at this size. With 480 groups the stripes are small enough to be hidden.

**Measured.** The two commits ran in turns, three times each, as release builds on an otherwise idle VM with 32 AMD EPYC cores, one shape at a time. They differ by other fixes too.

    python benchmarks/capped_links/steps.py --shapes ddp4 short slow-disk --steps 12 --turns 1

| Mean step against plain PyTorch's, by run | Before, 9c8651d9 | After, 9897d44f |
|---|---|---|
| `ddp4` | 0.999, 0.998, 1.003 (-2, -4, +6 ms) | 1.004, 0.998, 1.003 (+6, -4, +5 ms) |
| `short` | 1.120, 1.129, 1.098 (+16, +17, +13 ms) | 1.148, 1.095, 1.139 (+20, +13, +19 ms) |
| `slow-disk` | 0.997, 1.028, 1.029 (-6, +65, +66 ms) | 1.084, 1.120, 1.112 (+195, +273, +257 ms) |

Only for `slow-disk` do the ranges not overlap. It now misses its target of 1.03.

**Not built.** The lane's two copies share the machines' disks. Holding the second back until the commit would leave a wait of 117 ms in the same model. But one slow or full disk would then hold up every step,
and the last step would nearly always be on one disk only.

**A test that the new default broke.** `slow_groups_do_not_use_up_the_slack_that_a_fault_needs` demands more than the quorum's six batches in every step. It failed with the new `"auto"`, and was at first weakened to count participants.
Its demand was never a rule of the product. With `"trailing"`, the former default, it holds on seed 0 but fails on two of the seeds 0 to 8, which are 1 and 5.
In both, the two slow groups' replacements are on trial in the same step, so six groups give batches while eight take part.

The test has its former assertions and seed again, in the mode that it was written for. Two tests cover the default.
`evictions_of_slow_groups_leave_more_participants_than_the_quorum` counts participants. `a_group_on_trial_is_slack_that_a_fault_can_use` waits for a step with only six batches,
kills one of those six groups at four different moments, and demands that the run never pauses and never commits fewer than six.
