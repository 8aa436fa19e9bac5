# Steps commit without a stored sum

Ids: 9c8-K2. Found by [the review of trailing sums](../a-review-of-trailing-sums.md), and shown on real processes by the independent test with a recorded load.

**How it showed.** Both writers of a stripe were full, hung or dead. The run warned and trained on, and a power cut before the next checkpoint rolled back every step from there, even one that the script had exported.

**Cause.** The leader's wait for a stripe ended in a commit, whether or not the stripe had come.

**Fix.** With `"auto"` and `"sync"`, such a round is redone. The entry `MoveStripes` names the failed disks, and the new round pairs only the others. All other hosts of that lane write a further copy, so one round finds every disk that works.
If all have failed, a keeper's copy counts, and the leader names a keeper whose disk has not failed. If nobody takes it, a step with exact kernels commits. Any other is retried, at gaps that grow to 8 s.
Meanwhile the run saves, and retires the sums that the save covers. The same happens 10,000 steps after the newest checkpoint, where sums used to end. A stop does not wait for that step.

**What did not work.**

- Another host cannot simply write the stripe in the same round. On a GPU, host memory has only the host's own stripe.
- Retries at fixed gaps would abort, for ever, the file of a disk that is only very slow. So the gaps keep growing while a disk is still writing.
- The disks that took over got 20 s of their own, so hung disks held up a run with exact kernels twice. There they now get `sum_write_s` if the step has used up its time.
- Counting a disk as failed because it was late for 10 s moved stripes about among equally slow disks. While commits go on, only refusals count.

**What is left.** Two cases still commit without a sum, with the former warning and save. One is a run whose gradients repeat although its `stats` or buffers do not, if [the warm-up has not shown that](9c8-sums-2-a-timer-in-stats-loses-steps.md), while no disk at all takes the sum.
The other is two hosts that keep storing different bytes for one stripe, since only the next vote can show which of them is faulty.

**Tests.** `testing/sim/tests/durable_commits.rs`, and the checker's `check_commit_survives_power_cut` in every seed.

**Cost.** A noisy run whose disks are all full stands still, where it used to train on. So does a single host without a spare once its sums have filled the disk, or after 10,000 steps, since it cannot save.
Each move of stripes redoes one exchange. Sums that were freed early leave no replay from the second newest checkpoint.
