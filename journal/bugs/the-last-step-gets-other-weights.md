# After a blackout, the last committed step gets other weights

Ids: known-11.

**How it showed.** With kernels that are not deterministic, a run lost the stored sum of its last step, computed that step again and exited 0. `on_step` had seen two sets of weights for one step, and the status only warned.

**Cause.** With `stored_sums = "auto"`, a vote waited for the sync only if that took at most 1% of a step. And the log has no digest of the last step, so a replay that differed was allowed to stand.

**Fix.** A step commits only once its sum is synced. A host reports a stripe after the sync, and votes after that or after `sum_write_s`. In the second case it says that it is still writing, and the leader waits up to 20 s more unless the
stripe's other host has it. The moving averages of `"auto"` are gone. If the sum is lost all the same, the run waits for absent holders and then halts if the gradients differ, as for any other step. That comparison now includes a hash of all bits.

**Tests.** `a_step_commits_only_once_a_slow_disk_has_its_sum`, `a_last_step_that_comes_out_otherwise_waits_for_its_holders_and_is_then_redone`, `test_a_last_step_with_the_same_norm_and_sum_but_other_bits_is_redone`, and the case `known/last-step-changes`.
The simulator's checker no longer excuses a changed last step without `accept_divergence`, and the audit from outside counts a last step that is computed needlessly as a breach again.
The tests that expected a vote not to wait, or the changed step to stand, now expect the opposite.

**Cost.** Each step waits for one sync. With two groups and a gradient of 64 MiB, `experiments/stored_sums.py` gave steps of 1.70 s, against 1.67 s with `"off"`. That is one run of ten steps on a busy machine.
A run on a slow disk now goes at that disk's pace. A disk that hangs stalls the run once for about 21 s if no other has the stripe. A run whose kernels are not deterministic halts where it used to warn, which with `stored_sums = "off"` is after every blackout. Protocol 44, log format 36.

**Attack.** A second reader found these, and each is fixed and has a test.

- A disk that had once fallen behind always had a file in flight, so no commit waited for it again. It now skips stripes until it has caught up.
- A commit did not wait for a disk that was one step behind when the other holder's was full.
- The wait was 20 times `sum_write_s`, so a configuration that had raised that key stalled for minutes.
- A run that was carried over from log format 35 has a fingerprint without the hash, and would have halted on an exact replay of its last step. Such a fingerprint is compared by its norms and sums alone.

These held in the simulator: a blackout at every 150 ms of a step on disks that take 2 s, with one group and with four; disks that all hang, in four shapes; and 3,300 seeds.
On the fake GPU, blackouts changed no weights in a noisy run in the default mode, and halted no deterministic run without stored sums. No real disk was made to hang.
