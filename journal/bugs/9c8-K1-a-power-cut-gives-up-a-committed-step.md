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

**Not built.** The lane's two copies share the machines' disks. Holding the second back until the commit would leave a wait of 117 ms in the same model. But one slow or full disk would then hold up every step,
and the last step would nearly always be on one disk only.
