# An export replaces another run's, or mixes with it

Ids: titan-1.

**How it showed.** A second torchtitan run with the same `dump_folder` and number of steps overwrote the first one's export, with status 0. In Hugging Face's
format and with fewer ranks, a quarter of the new model's weights were the old run's.

**Cause.** Every run counts its steps from 1, and the export neither checked nor cleared its target. torchtitan merges all files that it finds in `sharded/`.

**Fix.** `torchtitan/export.py` writes into an empty folder with the run's id in it, and renames that when it is whole. A target that is not marked as this run's is
refused when a process starts, and again before the rename. An object store cannot rename, so there the run clears its own export and writes in place.

**Tests.** `test_an_export_replaces_all_of_the_runs_own_and_nothing_else`, for both formats and for a remote folder, and the case `titan/hf-export-mixes-two-models`.

**Cost.** An export has one more file. One that an earlier version has written has no mark, so it must be moved before even its own run exports that step again.
In an object store, two runs that begin to export one step at the same moment are not kept apart.

**Attack.** A process that was paused just before its save wrote a new draft after a later attempt had finished, and put it in that export's place without the mark.
A draft that has lost its mark is now never renamed (`test_a_paused_export_does_not_replace_that_of_a_later_attempt`). Both tests fail without their fixes.
