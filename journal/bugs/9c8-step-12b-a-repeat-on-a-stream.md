# A repeat on a stream gets the warm-up's samples

Id: 9c8-step-12b. The fix of 9c8-step-12 had left it.

**How it showed.** By reading: a body that expects a stream's samples to change their form raises in the repeat.

**Cause.** A seek could take minutes, so none was made.

**Fix.** A host keeps the stream's own copies of its last two batches.

**Test.** `test_a_repeat_on_a_stream_gets_that_steps_samples` in `test_repeated_work.py`.

**Cost.** One more batch in memory. A process that has read no batch yet still gets the warm-up's.
