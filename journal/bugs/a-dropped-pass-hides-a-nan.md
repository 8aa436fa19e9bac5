# A dropped pass hides a NaN

Ids: promise-e9.

**How it showed.** In CI, `test_a_flipped_bit_and_a_nan_reach_no_commit_or_checkpoint` waited in vain for an eviction. The host had taken the order to write a NaN, had computed its batch of step 21 twice, and trained on with finite losses. Nothing wrong committed.

**Cause.** Since [promise-e2](late-clipping-commits-a-step.md), a pass with a new pattern of writes to its gradients is dropped and repeated. The test's model has such a pass at about that step. A NaN in it was dropped too, so the leader never learned of the faulty machine.

**Fix.** A gradient that is not finite is handed in at once. It cannot commit, and its edit is tested when a pass with a finite gradient shows it. The test is unchanged.

**Tests.** `test_a_nan_is_handed_in_even_if_its_pass_has_a_new_edit`.

**Cost.** None. In a sharded group, a rank's NaN can still be dropped with a pass whose edit a finite rank has reported. A finite error in a dropped pass goes unnoticed too. Neither commits.

**Attack.** Only by its author, by reading.
