# A stranger takes the name of a removed run

Ids: sec-e16, sec-e17, sec-e18, sec-e19, sec-e20.

**How it showed.** A run's folder was removed from a store of mode 1777, as a cleaner of scratch space does, and a stranger made one of that name.
They put in a step with a link to a private folder of the owner's. The next job's sweep followed the link, and deleted the owner's file there (sec-e16).
With a false record they kept the coordinator from serving, and its hint named `accept-loss`. That also worked if they had made the whole store again in a public folder (sec-e17).
`checkpoint export --run ID` wrote the stranger's weights, and a host read them as the origin of a run `--from-store` (sec-e18).
Beside that, `id` ran at every check for an owner whom it does not know and who passes as the program's owner (sec-e19). And a colleague's closed run failed a command that was given the id of another (sec-e20).

**Cause.** Only the upload of a shard checked who owns the run's folder. Everything else took the id for proof.

**Fix.** A host checks the path to the run's folder before each use of the store, and so does every write of a record. A coordinator reads only a store whose path a host would accept.
In a store that all share, nobody reads a record or a manifest from a folder that is not theirs or root's, unless `SPARELINE_STORE_USERS` lists its owner.
An owner who has passed is remembered, and a command that is given an id reads no other run.

**Tests.** `what_a_stranger_has_left_in_a_store_gets_no_request_and_gives_no_evidence`, `nobody_opens_a_store_that_another_user_has_made_again`, `test_a_false_record_of_a_stranger_does_not_stop_a_run`,
`test_the_name_service_is_asked_once_for_the_programs_owner`, `test_a_colleagues_closed_run_does_not_hide_the_one_whose_id_is_given`.
`test_a_strangers_run_in_a_store_that_all_shared_is_not_taken_for_ones_own` expected that an id selects a stranger's run. It now expects a refusal, and success with the variable.

**Cost.** Root, a colleague, or an operator's pod with another uid needs the variable to read a run in a store of mode 1777 or 3777.
A host that may not upload to a run's folder no longer restores from it either. A coordinator with another uid than its hosts may get no evidence from a store that everyone may write to, and then has only the hosts' reports.
Each job on a folder store looks at its path once more, and each read of a record or a manifest at the store's mode.

**Attack.** Only by its author, with the real script, stand-ins for Slurm's commands, and two users who are not root. The deletion, the halt and the false export showed before the fix.
After it the file stayed, the job trained to its end and named the stranger's folder, and the export was refused. The origin, and the store that was made again, were staged only in the tests, by a change of owner.
The rest was only read, and no NFS or Kubernetes was tried. A folder that is removed and taken between a job's check and its last request still gets that request.
A command or an origin still reads a whole store that a stranger has made again in a public folder, since nothing tells it from a colleague's.

A second reader **broke the fix** with those two cases, and [one rule for all stores](a-reader-takes-a-strangers-store.md) has replaced it. The tests are named here as they are now.
They also read the last changes to two tests. `test_a_strangers_run_in_a_store_that_all_shared_is_not_taken_for_ones_own` had become stricter: it turned a success into a refusal, added a case, and kept every other assertion.
The `project` fixture only drops `SPARELINE_PROGRAM`, so that the program starts its own copy; no user, mode or assertion changed. Neither was weakened.
