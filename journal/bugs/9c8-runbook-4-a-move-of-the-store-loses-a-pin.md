# A move of the store loses a pin

**Found by** the independent test of the operator's tools.

**How it showed.** After a move to a half-copied store, the run deleted the disks' copies of a pin that the store lacked, and still listed it.

**Cause.** The log's word about the old store was taken for the new one.

**Fix.** A change of the store marks its checkpoints as unseen, so hosts look for each. Retention waits for their answer. A missing pin is uploaded again if the disks have it, and the status warns while a checkpoint stays missing.

**Test.** `a_pin_that_a_moved_store_lacks_is_reported` in `crates/cli/tests/by_hand/runbook.rs`.

**Cost and limits.** One look for each checkpoint after a move. It compares sizes, and reads no shard.
