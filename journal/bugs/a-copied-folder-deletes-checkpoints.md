# A copy of a run's folder deleted the original's checkpoints

Ids: storage-1, DATA-5, storage-22.

**How it showed.** After `cp -r runs/a runs/b`, training on in `runs/b` swept the checkpoints in `runs/a/store`, and the original never started
again. After `mv`, the run never reached its store. A script that changed its directory saved nothing to a relative `--store`.

**Cause.** The log kept the store's location for ever, as it was first written, and nothing tied a log to its folder.

**Fix.** A relative store is resolved once: against the file that names it, or the working directory for a flag. `spareline run` writes a store
inside its folder as a relative one. Each coordinator records its folder's path and inode, and refuses the store of any folder that it was
copied from. A new location that has the run is logged before the coordinator acts as the leader, and hosts get the location with each list of jobs.

**Tests.** Those of `crates/coordinator/runtime/src/place.rs`, `a_copied_run_and_a_moved_one_each_use_their_own_store` and
`test_a_copy_of_the_folder_leaves_the_originals_store_alone`.

**Cost.** A list of jobs has one more field. A move to another file system needs an operator's word if the store is outside the folder. A relative
`store` in a file used to be relative to the working directory; a stopped run that relied on that is refused until its file names the place.
A copy of coordinators' folders that were started by hand, and only ever by 51cc3b88, is not noticed
unless it names another store.

**Attack.** Copies and moves were tried on real processes, and five things broke. Each is fixed, and has a test.

- storage-a1: [a copy made of hard links](a-copy-made-of-hard-links-shares-the-log.md) shared the original's log.
- storage-a2: a copy without `place.json` wrote to the original's store, if the run had ever moved its store. The coordinator knew only the first store, and now reads the latest from its log.
  It also kept the original's store if it was restarted with no `store`, or an unreadable one, before its first election. That was found by reading.
- storage-a3: a folder that was moved, with a link left at its old path, was refused as a copy of itself.
- storage-a4: under `spareline run`, removing `place.json` as the refusal advises did not help, because the launcher wrote it again. It now does that only for a folder of the first release.
- storage-a5, found by reading: a copy kept the original's ports, so `unpin` or `export` with the original's file would have acted on the copy. `spareline run` now gives it others.

The new tests are `a_folder_that_has_left_a_link_behind_is_no_copy` and `test_a_folder_from_another_file_system_keeps_its_store_on_an_operators_word`, and the earlier ones have new steps.
A copy at the same path, and one that only 51cc3b88 has served, have nothing that tells them from a backup or from the original, so they stay as they are. S3, Slurm and Kubernetes were only read.

A copy at the same path has [its own page](a-copy-on-another-machine-shares-the-store.md).
