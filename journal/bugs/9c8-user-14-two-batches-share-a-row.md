# After a resize, the guide's queue adds up two batches

Id: 9c8-user-14. The independent test of ported scripts showed it.

**How it showed.** With three groups, two batches of a step had one `batch_id.group`.

**Cause.** That field keeps the first layout, since it chooses the samples.

**Fix.** The recipe uses the new `run.batch_group`. The recipes for DETR and for a GAN's pairs of turns now state their conditions.

**Test.** `test_each_batch_of_a_step_has_a_row_through_a_resize_and_a_kill` in `test_recipes.py`.

**Cost.** None. A script that follows the old recipe must be changed, and so must the case that showed the bug.

**Rejected.** Another `batch_id.group` would give other samples to a body that chooses them.
