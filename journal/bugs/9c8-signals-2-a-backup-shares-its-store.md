# A backup from before an upgrade shares the run's store

**Found by** the independent test of the fix of 9c8-operator-24.

**How it showed.** A run with its store elsewhere was backed up, upgraded and started. It was then moved aside, and the backup was started in its place. Both folders served with one store.

**Cause.** Each of the two noted the time of its own first start after the upgrade, so they passed for different runs.

**Fix.** A folder that has a log already notes the run's id in place of a time. All its copies come to the same number.

**Test.** `a_backup_of_an_earlier_release_is_no_new_run` in `crates/coordinator/runtime/src/place.rs`.

**Cost.** None.
