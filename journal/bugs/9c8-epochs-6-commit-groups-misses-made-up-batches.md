# `Commit.groups` leaves out made-up batches

Ids: 9c8-epochs-6. Found by the independent test of the fixes for epochs and loaders.

**How it showed.** A step with three batches had `groups == 2`, so a mean of `stats` was too large.

**Cause.** The count came from the step's list of groups.

**Fix.** It is at least the number of parts in the sum.

**Tests.** `test_a_kill_leaves_no_sample_untrained`.
