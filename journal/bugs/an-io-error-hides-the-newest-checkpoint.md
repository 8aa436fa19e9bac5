# An I/O error hides the newest checkpoint

Ids: 9c8-outside-2. Found by the independent test of assumptions about other software.

**How it showed.** Every `stat` of the newest step's folder gave EIO. `export` and `--from-store` used the checkpoint before it, `verify` passed, and all exited 0.

**Cause.** The listing of `LocalFileSystem` drops each entry whose `lstat` fails. The same listing could hide a later run record, call a shard missing, or hide a manifest that was set aside from the sweep.

**Fix.** A folder store is listed with `read_dir`, in one place. An entry that cannot be looked at is listed as unknown. Commands exit 1 if it may be the checkpoint that is meant, and `verify` always does.

**Tests.** `a_checkpoint_that_cannot_be_read_is_listed_and_may_be_unknown_to_the_log` and `a_shard_or_a_record_that_cannot_be_read_is_not_taken_for_missing`.

**Cost.** None.
