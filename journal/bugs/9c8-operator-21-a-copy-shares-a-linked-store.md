# A copy shares a linked store

**Found by** the last independent test of the operator's tools.

**How it showed.** A run's `store` was a link to a larger disk. The run was renamed and then copied. The copy was accepted, and deleted the original's checkpoints.

**Cause.** The copy's store was compared with the link's old path, which led nowhere.

**Fix.** A store that has come along as a link to somewhere else is refused, unless the original is still in its place and can be compared. Recording the link's target would not do, since the link may be younger than the last start. Slashes in a bucket's URL no longer make another store.

**Test.** `a_copy_of_a_renamed_folder_does_not_get_the_store_that_both_link_to` in `crates/coordinator/runtime/src/place.rs`, and `slashes_do_not_make_another_bucket`.

**Cost and limits.** Such a copy whose link leads to a store of its own is refused too, until `store` names the target. A move to another file system looks like a copy, as with any store that is elsewhere.
