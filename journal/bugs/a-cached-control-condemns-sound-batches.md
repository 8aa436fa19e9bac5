# A cached control condemns sound batches

Ids: 9c8-batches-2. An independent test of [the fix for 9c8-K13](trouble-in-every-group-costs-sound-batches.md) found it.

**How it showed.** The step function cached the answers of a service. While that was away, sound batches were skipped, and the job exited 0 without them.

**Cause.** A stream's control was a warm-up batch, and that of the last step a batch that had been trained. The cache had both.

**Fix.** After an exception of the step function, the control is a later batch. A stream reads ahead for it. If there is none, the control fails, and the run waits and then halts.
A gradient that is not finite keeps the cheaper controls, or a lone group could never get past a bad last batch.

**Test.** `test_a_cache_does_not_make_an_outage_look_like_a_bad_batch`.

**Cost.** A stream seeks back after each such control. A last batch that raises, and that no other group can check, halts the run.

**What is left.** From the second epoch on, a cache may have a later batch too.
