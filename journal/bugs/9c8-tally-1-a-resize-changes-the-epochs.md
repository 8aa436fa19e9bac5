# A resize cuts the epochs short, or overruns them

Ids: 9c8-tally-1. Found by the independent check of the clients' record.

**How it showed.** With `epochs=1`, a resize from three groups to two left 104 of 360 samples untrained. One from two to three trained 216 of 480 twice.

**Cause.** The epochs become a last step by the first number of groups, but the run owed only the batches of its steps at each size.

**Fix.** It owes its steps times its first number of groups. What fewer groups leave is made up in the last steps, like an absence, with any `global_batch`. The simulator's checker demands the same.

**Test.** `the_batches_of_a_removed_group_are_made_up`, `added_groups_repeat_no_batch`.

**Cost.** A run that has shrunk takes as long as its data needs. Below half its first size, each step has over two passes in a group, whose gradients wait in host memory.

**More groups.** The same number of larger steps needs more batches than the epochs have. So a resize of such a run deals the batches to at most its first number of groups. The others stand in for absent groups, and make up what is missing.

That costs the speed that they would have added. A run that an earlier version has enlarged keeps its deal until its next resize.

**Not taken.** An earlier end cuts off the schedule and a trainer's last epoch. Letting the groups take turns would move the main group in most steps.
