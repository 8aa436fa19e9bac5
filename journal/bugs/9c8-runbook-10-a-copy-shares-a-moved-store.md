# A copy shares a moved store

**Found by** the independent test of the operator's tools.

**How it showed.** A copy of a run was accepted with the original's moved store, and deleted the original's pin.

**Cause.** It knew only where that store was when the copy was made.

**Fix.** A copy that is given another store reads its originals' `place.json`, and refuses the store that one of them has now.
It also refuses any other store while the original names one in which the run is not found, since that has probably been moved.

**Test.** `a_copy_does_not_follow_its_original_to_a_moved_store` and `a_copy_does_not_get_a_moved_store_before_its_original_has_started` in `crates/coordinator/runtime/src/place.rs`.

**Cost and limits.** A copy whose original's store has been deleted or is away needs an operator's word. An original that this machine cannot read is not protected: its moved store has the same bytes as a copy of that store.
