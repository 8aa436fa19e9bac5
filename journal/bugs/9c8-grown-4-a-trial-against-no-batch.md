# An added group stays on trial for ever

Id: 9c8-grown-4. Found by the test of the fix for 9c8-tally-1, which caused it.

**How it showed.** A run that counts epochs grew from one group to three, and the third came last. It then computed a needless pass in every step, each step began a new generation, and the group never counted as a contributor.

**Cause.** A new group's trial computes the batch of the last older group. That one had no batch, and a trial with nothing to be compared with is repeated.

**Fix.** Only a group that is dealt batches is a counterpart.

**Test.** `a_group_without_a_batch_keeps_no_later_one_on_trial`.

**What stays.** A sample's ring still includes the groups without a batch. Every batch of the step is compared, but some of those groups compute one that is not in it.
