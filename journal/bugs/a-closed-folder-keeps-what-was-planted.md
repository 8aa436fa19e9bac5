# A closed folder keeps what was planted

Ids: sec-e1, sec-e2, sec-e3, sec-e4.

**How it showed.** The Slurm script refused a `RUN_DIR` of mode 0777, and its owner closed it, as the hint says. A stranger's `env` was still there. The job wrote into it, the stranger added a line, and that ran as the owner who sourced the file.
A planted `run.toml` sent the shards to the stranger's store, where they could read them (sec-e1).
A job also obeyed a `run.toml` of mode 0666, and ran in a `RUN_DIR` of root's with mode 0777, although SECURITY.md said that it would not (sec-e2).
It took a store of mode 0777, and a host uploaded to a stranger's folder under the run's id in a sticky store (sec-e3).
And a file was read although the link that led to it had gone before the check, if the file was root's. Some of root's files in `/proc` hold a text that any user chooses (sec-e4, found by reading; only the race was staged).

**Cause.** Owners were checked only below a folder that is public now. Modes were checked only for the folders above the last name of a path.

**Fix.** What lies in a folder must belong to somebody who may still write there. Every path is held to that in the folders that only this user may write to. In `RUN_DIR` it holds for all entries, whoever owns the folder, and `id` tells the members of its group.
Settings, credentials and the script's files must not be writable by everyone. The store's check reaches down to the run's own folder. A file whose path leads nowhere is read only if that path names a descriptor.

**Tests.** `test_a_run_dir_that_was_once_open_keeps_nothing_of_a_stranger`, `test_a_run_dir_may_hold_the_files_of_a_colleague_who_may_write_to_it`, `test_a_job_uses_nothing_that_everyone_may_change`, `test_no_node_obeys_a_config_that_a_stranger_may_have_written`,
`test_no_run_begins_in_a_store_in_which_everyone_may_replace_it`, `what_a_stranger_has_left_in_a_store_gets_no_request_and_gives_no_evidence`, `a_file_is_not_read_through_a_link_that_has_gone`.

**Cost.** A `RUN_DIR` is refused if it holds a file of a colleague who has left its group, who may write only by an access control list, or whom the node's name service does not know. The refusal names the file.
So is a path through another user's folder that an administrator has put into a closed one of yours. A run whose store has mode 0777 and is not root's uploads nothing until that is changed.
A change that a stranger has made inside a file of the owner's cannot be seen afterwards. Nor are single checkpoints checked.

**Attack.** First by its author, with the real script and three users who are not root. The planted command ran and the shard was read before the fix, and both jobs are refused after it.
These trained before and after: a colleague's project folder of mode 2775 with their `run.toml`, one's own with a colleague's store, a folder below a sticky public one, a link from the home to scratch, a closed home under umask 000, and stores on volumes of root's with modes 0777, 2775 and 3777.
A coordinator took its `--config` from a pipe, and from an imitation of a ConfigMap with an `fsGroup`. NFS with root squash was only read: the new checks of owners ask whom a new file gets, as the old ones do. No real Kubernetes was tried.

A second reader **broke it**. `chmod o-w` turns mode 0777 into 0775, so the rule for folders that only this user may write to did not apply after it, and a `RUN_DIR` that was planted whole ran a stranger's command.
See [a remedy leaves a stranger a way in](a-remedy-leaves-a-stranger-a-way-in.md), which also lists the ordinary set-ups that were tried. Reading found no way around the check of the entries in `RUN_DIR`, or around the fix of sec-e4.
