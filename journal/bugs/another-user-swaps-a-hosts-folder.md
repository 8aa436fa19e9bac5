# Another user swaps a host's folder

Ids: security-a1.

**How it showed.** A launcher's `--dir` lay in a folder of root's with mode 0777 and no sticky bit. During the run another user renamed it, and made one like it. The hosts wrote their shards and sums there for that user to read, and the next host to restart imported that user's `sitecustomize`.

**Cause.** Folders were checked once and used by name afterwards. Such parents cannot be refused, because containers' volumes and working folders are made that way.

**Fix.** Where somebody else could swap the folder on `PYTHONPATH`, the launcher keeps it open, and names it by that descriptor. It checks the path of a node's log before each start. Shards and sums are always new files, with mode 0600.

**Tests.** `test_a_folder_that_is_swapped_later_gives_another_user_nothing`, `a_pinned_folder_cannot_be_swapped`, `test_a_run_on_one_machine_is_closed_to_strangers`.

**Cost.** Below such a parent, a host in a PID namespace of its own does not find the launcher's `sitecustomize`. Whoever may rename a folder can still stop its nodes and spoil their files, and a link that is planted between the check and the start still diverts a log.

**Attack.** A sticky parent [was not enough either](another-user-remakes-a-cleaned-folder.md).
