# A renamed run passes for a copy

**Found by** the last independent test of the operator's tools.

**How it showed.** A run with its store elsewhere was renamed, and a new run began at its old path. The first was then refused as a copy.

**Cause.** Any `place.json` at the old path was taken for the original's. The inode alone cannot decide, since a copy may have taken that place.

**Fix.** The file has a number that copies share, and other runs do not: the time of the folder's first start, or [the run's id](9c8-signals-2-a-backup-shares-its-store.md) if it has a log already.

**Test.** `a_renamed_folder_is_no_copy_of_a_new_run_at_its_old_path` in `crates/coordinator/runtime/src/place.rs`.

**Cost and limits.** One more field, with a default. A run of an earlier release needs one start before it is renamed.
