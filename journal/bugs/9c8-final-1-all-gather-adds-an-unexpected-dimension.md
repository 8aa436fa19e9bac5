# `all_gather` adds a dimension that a script does not expect

Id: 9c8-final-1. The independent test of [the fix that adds it](9c8-leads-1-all-gather-adds-no-dimension.md) found it. That fix had caused it.

**How it showed.** A script removed the ranks' dimension only `if self.trainer.world_size > 1`. It reported an accuracy of 0.41 in place of 1, without an error.

**Cause.** Lightning documents that no dimension is added if `world_size` is 1, and it is 1 under `SparelineStrategy`.

**Fix.** A function that compares `world_size` or `num_devices` with 1 or 2 gets its tensor back, as on one device. Any other gets DDP's shape. No one shape serves both kinds of script.

**Test.** `test_all_gather_adds_no_dimension_for_a_script_that_handles_one_device`.

**Left.** A script that makes that test in another function, or never expects the dimension, gets it.
