# torchtitan's maximum loss adds up two batches

**Found by** reading the code. It was shown on the trainer's method, and not in a whole run.

**How it showed.** A batch that a step makes up added its loss to that of its group's other batch in the logged maximum. That takes a loader of the user's whose config has no `repeat`, since only such a run counts epochs. A resize cannot cause it, because it is refused for a stream.

**Cause.** Statistics are summed, and the place of a batch's maximum was `batch_id.group`.

**Fix.** The place is `run.batch_group`, and a made-up batch has none. More places would change the statistic's shape, which stored runs have among their settings.

**Test.** `test_a_made_up_batch_is_not_added_to_its_groups_maximum`.

**Cost.** The logged maximum leaves out made-up batches. The mean has them.
