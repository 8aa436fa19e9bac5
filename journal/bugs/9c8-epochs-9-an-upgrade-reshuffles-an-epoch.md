# An upgrade reshuffles the epoch under way

Ids: 9c8-epochs-9. Found by the independent test of the fixes for epochs and loaders.

**How it showed.** An earlier version stopped a stream early in an epoch. After the resume some samples were trained twice, and some never.

**Cause.** The last resume point was of the epoch before, and only that epoch kept the old seeds.

**Fix.** A run with a resume point of an earlier version keeps the old seeds for good, and so does not get the fix of 9c8-data-14. One that was stopped before its first resume point still gets the new seeds.

**Tests.** `test_an_epoch_that_an_earlier_version_began_keeps_its_random_numbers`.
