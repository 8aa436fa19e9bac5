# A seek from an epoch's end trains the next epoch twice

Ids: 9c8-user-1. Found by the independent test that ported other projects.

**How it showed.** With `epochs=3` over torchdata's or litdata's loader, a stop or a kill made a group train the epochs 0, 1, 1, 2. The job exited 0.

**Cause.** A resume point after an epoch's last batch had that epoch's number and an exhausted state. These loaders resume such a state with their next epoch.
So the batches matched the point's checksum while the reader counted the old epoch, and then opened the new one again.

**Fix.** The first batch after a point shows whether an epoch ended there. If so, the point becomes the start of the next epoch, which needs no state.

**Rejected.** Trying the next epoch's start at each seek would also mend the points that earlier versions have stored. But a stream that repeats itself within an epoch would then lose the rest of that epoch.
So a run that an earlier version stopped with such a point still repeats the epoch.

**Test.** `test_a_seek_from_the_end_of_an_epoch_repeats_no_epoch`.

**Cost.** None.
