# A repeated start hook cannot create its database anew

Id: 9c8-callbacks-5. Found by the independent test of the trainers' fixes. The guard of a repeated hook's files had caused it.

**How it showed.** A hook removed its SQLite file and created the tables. In each new main process it raised "table log already exists".

**Cause.** The guard left the removal out, and C code found the earlier file.

**Fix.** If a hook raises after a removal that was left out, those files are renamed to `earlier-*`, and it is called once more. Then each goes back whose place is free. The guarded functions put a file back before they touch it, so only code that the guard does not cover can take its place.

**Rejected.** Renaming in the first call. It would split the rows of a hook that says "if not exists", and a kill in any hook that clears a folder would leave checkpoints under other names.

**Test.** `test_a_repeated_start_hook_can_create_its_database_anew`.

**Cost.** Such a hook runs twice, and each main process has a database of its own. A kill in the second call leaves the files under their other names.
