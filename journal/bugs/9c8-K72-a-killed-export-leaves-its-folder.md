# A killed export leaves its folder

Ids: 9c8-K72. It was a known issue.

**Cause.** Only the export's own process removed `unfinished-export-*`.

**Fix.** An export locks a file in that folder. The next export beside it removes the unlocked folders of the same user and machine. Other machines' stay, because a shared file system may not show their locks.

**Tests.** `an_export_removes_what_a_killed_one_has_left_and_spares_a_live_one`.

**Not changed.** A rollback's pin of a checkpoint on absent disks stays until `checkpoint unpin`. It takes no space, and those disks may return with the only copy of the abandoned weights.
