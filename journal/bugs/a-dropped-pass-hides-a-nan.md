# A dropped pass hides a NaN

Ids: promise-e9.

**How it showed.** In CI, `test_a_flipped_bit_and_a_nan_reach_no_commit_or_checkpoint` waited in vain for an eviction. The host had taken the order to write a NaN, had computed its batch of step 21 twice, and trained on with finite losses. Nothing wrong committed.

**Cause.** Since [promise-e2](late-clipping-commits-a-step.md), a pass with a new pattern of writes to its gradients is dropped and repeated. The test's model has such a pass at about that step. A NaN in it was dropped too, so the leader never learned of the faulty machine.

**Fix.** A gradient that is not finite is handed in at once. It cannot commit, and its edit is tested when a pass with a finite gradient shows it. The test is unchanged.

In a sharded group, no rank drops its pass if any rank's gradient is not finite. That travels in the collective in which the ranks agree on a test.

**Tests.** The forerunner of `test_damage_that_leaves_a_nan_is_handed_in` and the forerunner of `test_a_ranks_nan_is_handed_in_even_if_another_ranks_gradient_is_damaged`.

**Cost.** None. A finite error in a dropped pass goes unnoticed, and does not commit.

**Attack.** A second reader gave one rank of FSDP2 a NaN while the other rank showed a new edit. The pass was dropped and no host was blamed, which is now mended.
By reading, a NaN in the loss alone also makes the norm NaN, so that pass is handed in too, and an edit that came with a NaN does not count as tested. Since [promise-e4](late-clipping-through-data-commits-steps.md), a loop that edits nothing has no dropped passes.
