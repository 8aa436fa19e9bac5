# A renamed run passes for a copy

**Found by** the last independent test of the operator's tools.

**How it showed.** A run with its store elsewhere was renamed, and a new run began at its old path. The first was then refused as a copy.

**Cause.** Any `place.json` at the old path was taken for the original's. The inode alone cannot decide, since a copy may have taken that place.

**Fix.** The file notes when it was first written. Copies share that time, and other runs do not.

**Test.** `a_renamed_folder_is_no_copy_of_a_new_run_at_its_old_path` in `crates/coordinator/runtime/src/place.rs`.

**Cost and limits.** One more field, with a default. A run of an earlier release needs one start before it is renamed.
