# After a resize, the guide's queue adds up two batches

Id: 9c8-user-14. The independent test of ported scripts showed it.

**How it showed.** With three groups, two batches of a step had one `batch_id.group`.

**Cause.** That field keeps the first layout, since it chooses the samples.

**Fix.** The recipe uses the new `run.batch_group`. The recipes for DETR and for a GAN's pairs of turns now state their conditions.

A script that follows the old recipe still mixed its rows in silence. In a resized run, `run.step` now moves its row to `batch_group`. It does so only if [training reads it as a queue](9c8-second-1-a-count-is-taken-for-a-queue.md), the source shows that this very statistic is filled by `batch_id.group`,
only that row is filled, and the tensor has more rows than the first layout has groups. If only some of that is known, a run that has grown halts before that step commits, and names the remedy.

**Tests.** `test_each_batch_of_a_step_has_a_row_through_a_resize_and_a_kill` and `test_a_row_by_the_batchs_id_is_refused_where_it_is_not_its_own` in `test_recipes.py`.

**Cost.** In a resized run, such a script waits for its statistics once more in each pass. One that wants the sum for each shard skips the check `shared-rows`.

**Rejected.** Another `batch_id.group` would give other samples to a body that chooses them. To move every lone row would spoil a count of tokens for each shard, or for each dataset.

**Batches that are made up** share such a row too, or lie beyond the last one. Such a step is refused, unless the run is resized and the tensor has the row.

**Tried.** Only to refuse, and never to move a row, is simpler. But it halted a script with the old recipe at its first resize, and also every run that had shrunk, where no two batches share a row.

**What stays.** A row that is filled by `index_copy_`, or whose number is computed, is not noticed.
