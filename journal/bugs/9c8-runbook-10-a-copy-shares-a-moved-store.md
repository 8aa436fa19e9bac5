# A copy shares a moved store

**Found by** the independent test of the operator's tools.

**How it showed.** A copy of a run was accepted with the original's moved store, and deleted the original's pin.

**Cause.** It knew only where that store was when the copy was made.

**Fix.** A copy that is given another store reads its originals' `place.json`, and refuses the store that one of them has now.

**Test.** `a_copy_does_not_follow_its_original_to_a_moved_store` in `crates/coordinator/runtime/src/place.rs`.

**Cost and limits.** It needs an original that this machine can read, and that has started since the move. The other cases need a record in the store, as K10 does.
