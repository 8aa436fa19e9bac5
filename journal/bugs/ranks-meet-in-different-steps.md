# Old and new ranks meet in different steps

Id: 9c8-step-10. The independent test of the PyTorch client showed it.

**How it showed.** A step function split its batch from step 5 on. After one FSDP2 rank was killed, the old and the new rank called different collectives in their joint warm-up pass, and the run hung.

**Cause.** Each process ran that pass with whatever step, modes and attributes it had.

**Fix.** Every pass goes through `training/entry.py`. In a meeting all ranks run step 1 on the warm-up's batch. For that pass an old rank gets back its first modes, the first values of the attributes that updates have changed, the first numbers and flags of `state`, and the first values of the variables that a pass sets from some step on.

**Test.** `test_old_and_new_ranks_meet_although_the_body_branches_on_the_run_so_far` in `test_extra_passes.py`.

**Cost.** A new rank warms up only step 1's code, as before. A branch with collectives on a tensor or a nested container in `state` can still differ between the ranks.

**Rejected, by reading.** Running the present step on all ranks. A new rank would skip set-up under `if run.current_step == 1`, would need data during a recovery, and could meet the very batch that killed its predecessor.
