# The step of a return is a pass late

Ids: checks-a1, promises-c2. A part of it is open.

**How it showed.** With passes of 33 s, a spare replaced a paused host, and the step of its return took 66 s. On slow disks and narrow links, shorter passes did the same.

**Cause.** The new process computed its own batch and exchanged it. Only then was it checked, by a second pass, a second exchange and a second sync.

**Fix.** With steps of 10 s or more, the commit that admits the group also orders its *trial* (`leader/verification/review/trial.rs`). It takes part without a batch, as a group may in a replay, and computes an older group's batch while that one does.
The exchange follows the comparison, and the log lists the step without the group. A trial can only pass, or end: if the results differ, or if the quorum comes to need the group, it computes its own batch and the earlier rules apply.
A stream's owner now tells a borrower that it has yet to load the batch. The borrower would otherwise have read the whole epoch.

**Tests.** `testing/sim/tests/trials.rs`, whose first two were the expected failures, and `test_a_group_on_trial_borrows_a_batch_that_its_owner_has_yet_to_load`.

**Cost.** The group adds its batch one step later, and the exchange of that step does not overlap the pass. A failed trial between two groups costs one pass more than the check did. Two log entries have new fields.

**Attack.** Its author found three flaws. A new process committed alone when the only older one died after a failed trial (`a_new_process_does_not_outlast_the_older_one_that_has_failed_it`, which showed it).
By reading, nothing showed that the only older group hung, and a trial could pass against a process that had itself just been replaced. All three are mended.
With a trial at every return, however short the steps, a first version passed 3,000 seeds, and a later one the faults of `test_faults.py` on CPUs.

A second reader found three more: [noise passed a wrong trial](noise-passes-a-wrong-trial.md), [a step went unsampled](a-trial-leaves-a-step-unsampled.md), and [a halt came late](failed-trials-halt-the-run-late.md).
In 144 staged runs the only older process died or paused at six moments after failed trials, with two to four groups, with and without spares and a change of leader. None committed a wrong gradient.
With a trial at every return, eight tests of real PyTorch on CPUs passed, before those three fixes. They have FSDP2 through kills and a blackout, streams, a skipped batch and hosts that lack state. Those that do not halt compare the weights
or the samples with a plain replay, and those of `test_faults.py` also the buffers. Stops, rewinds and resizes beside trials were met only by random seeds, and `is_main` was only read.
After the fixes, the seeds `65000000..65003000` passed with a trial at every return. Before them, so did all but 64115302 of the 3,038 seeds with long steps in `64000000..64150000`.

The test of 35 s had been given `min_groups = 1` and `sample_share = 0` when it stopped being an expected failure. The original case passes too, and is back in the test. The one on slow disks is unchanged.

**Still open.** A group that owes a check needs its *own* batch computed elsewhere, because that batch may be the bad one. A trial cannot show that. An older group could compute it in place of its own,
but would then have no result with which to prove itself, and the step would lose two batches if the check failed. That was not built.
A group that the quorum needs cannot sit out. `the_return_of_a_group_that_owes_a_check_costs_under_30_s_with_passes_of_35_s` shows the first case.

On slow disks an ordinary sample, or the check of a loss spike as in seed 64115302, also waits for two syncs. `a_sample_costs_under_30_s_on_slow_disks` shows that.
To begin such checks early [has been tried](a-return-waits-twice-for-a-slow-disk.md). To leave them out would let a subtle error go on for ever on such disks.
