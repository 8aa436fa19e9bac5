# One run's file steers a later run

Ids: 9c8-K42. A known issue, staged by the independent test of the guards.

**How it showed.** `spareline hold --config first.toml` held a second run with an equal file and the same ports.

**Cause.** The file of a run that is begun by hand had no ID.

**Fix.** `spareline init` writes the ID to `FILE.id`, and commands and launchers send it. The file itself is the user's, and is not edited. Only an `init` that begins a run replaces the record.

**Test.** `a_file_steers_only_the_run_that_it_has_begun_last`.

**Cost.** If the next run is begun with another copy of the file, the old record must be deleted. The refusal says so.

**Still open.** A copy without the record, a read-only folder, and `--coordinators` still need `run_id`.
