# Many synced means lose their weights

Id: 79c-hooks-22. Found by the independent test of the trainers' hooks.

**How it showed.** With 22 synced means over the epoch, a short batch counted like a full one: 1.0 in place of DDP's 0.667. Also, a name that one batch logged twice had the mean of both as the step's value.

**Cause.** A table without room for the weights gave each value the weight 1. It took two calls in one micro-batch for two groups' values.

**Fix.** The group's own weights stand for the missing ones. A second value for the step replaces the first.

**Left.** Beyond 21 means the result is exact only if the groups' weights in a step are equal. The table's size is a setting of the run, so it cannot grow. A name that is logged twice with `on_epoch` too still has the mean as the step's value.

**Test.** `test_many_synced_means_keep_their_weights`.

**Cost.** None.
