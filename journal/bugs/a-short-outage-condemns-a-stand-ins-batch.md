# A short outage condemns a stand-in's batch

Ids: 9c8-batches-3. An independent test of [the first fix for 9c8-K14](a-fault-leaves-the-last-samples-untrained.md) found it.

**How it showed.** A service that a `for` loop's body used was away for 3 s. A run with a constant global batch skipped a sound batch, and exited 0.

**Cause.** The stand-in met the same outage at once. Its own pass had worked, but before the outage.

**Fix.** A batch must fail in processes that entered the step after some pass had worked, and that pass must have begun after the first failure. If nothing can commit, the other groups make their passes again to show that.

**Test.** `test_a_batch_that_ends_its_stand_in_too_is_tried_again`. It crashes the batch three times. If the stand-in's new process returns before the batch's own, its pass works and the third crash rightly gets the batch skipped, so the test failed now and then. Two crashes were tried, but the bug passes those. The stand-in's new process now waits for the third.

**Cost.** One or two more starts of a process before such a skip, if the run cannot commit meanwhile.
