# A long seek counts as a hang

Id: 9c8-K84. It was a documented limit.

**How it showed.** A replacement read its stream from the epoch's start for over `load_batch_s`. It was blamed for a hang, and the status warned of a bad sample. Any spare would need as long.

**Cause.** The whole seek had the limit of one batch.

**Fix.** Each batch that the loader yields restarts that clock, if half of the limit has passed. Restarting it at every batch would make the other groups wait for the seek, since `late_max_s` uses the same clock.

**Test.** `test_a_seek_goes_on_while_it_gets_batches`.

**Cost.** In a seek, one batch is sure of only half of `load_batch_s`. If `late_max_s` is more than that half, or the step cannot do without the group, the run waits for the whole seek.
