# Checkpoints use up the room that is kept for them

Ids: 9c8-history-2. Found by the independent test with a recorded load. [The wait for a disk](9c8-K2-steps-commit-without-a-sum.md) had caused it.

**How it showed.** A noisy run stood for good after its first checkpoint, with 63 MB of 112 MB free and sums of a few bytes.

**Cause.** Sums kept the room of four checkpoints free, even when checkpoints were in it.

**Fix.** The host's shards count against that room. There always stays enough for the next checkpoint, as far as [the run can afford it](9c8-history-1-one-lost-group-stops-a-run-with-room.md).

**Test.** `sums_leave_room_for_four_checkpoints_in_all_and_always_for_the_next`.

**Cost.** A host that is short of space lists its shards for each sum.
