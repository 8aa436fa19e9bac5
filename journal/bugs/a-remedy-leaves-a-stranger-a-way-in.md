# A remedy leaves a stranger a way in

Ids: sec-e5, sec-e6, sec-e7.

**How it showed.** The Slurm script refused `runs/gpt`, because `runs` had mode 0777. A stranger put a `gpt` of their own in its place, with the same `run.toml` and an access control list that let the owner in.
The owner ran `chmod o-w runs`, and the job trained. The stranger replaced `env`, and their command ran as the owner who sourced it. A store that was planted so passed too (sec-e5).
A store in an empty folder was refused with "make its folder". After a plain `mkdir`, every user could read the shards (sec-e6).
A file of mode 0666 was refused with "run `chmod o-w`", but whoever holds it open can still write to it. The script also wrote `env` into the old file (sec-e7, found by reading; only the write to `env` was staged).

**Cause.** `chmod o-w` leaves a folder open to its group, and a path's owners were not checked in such a folder. Nobody had followed the other two hints as a stranger would wish.

**Fix.** On every path, what lies in a folder of this user's or of their team's must belong to somebody who may write there. `id` tells the members of a group, and a process keeps its answers.
The refusal of any other folder of mode 0777 names only `chmod +t`, after which all owners below it are checked. The hints name `mkdir -m 700` for a store, and a copy for a file. The script makes `env` anew.

**Tests.** `test_a_folder_that_was_planted_whole_is_refused_after_the_remedy`, `test_no_remedy_leaves_a_stranger_a_way_in`, `test_whoever_holds_an_old_env_open_cannot_add_to_the_new_one`.
`test_a_path_may_lead_through_folders_that_others_have_given_out` guards the other direction.

**Cost.** A path is refused if it leads from your folder or your team's into that of a colleague who has left the group, who may write only by an access control list, or whom `id` does not know. The refusal names that folder.
A host that starts after such a change uploads nothing, and the run reports that the store is failing.
What was planted in a folder of root's or of another team's stays trusted once its owner has closed it. So does what was planted in a colleague's folder, on a machine whose name service does not know that colleague.

**Attack.** First by its author, with the real script, stand-ins for Slurm's commands, and four users who are not root. The planted command ran before the fix, and the job is refused after it.
These trained and reached the store after it: one's own folder below two colleagues' of mode 2775 under umask 002, at the first start and again; a colleague's store in one's own `RUN_DIR`; a closed home under umask 000; and a store of root's with mode 0777.
A store of `nobody` with mode 0777, as NFS exports often are, is refused when the run begins, and works after the `chmod +t` that the hint names. A run that was resumed on such a store trained without uploads, and its job failed and named the cause.
Those were local folders with such owners and modes. No real NFS, CIFS, FUSE, Lustre, WSL or Kubernetes was tried. A mount that shows every folder as one user's with mode 0777 is refused unless that user is root, and must be mounted with other modes.

A second reader **broke it**: after the `chmod +t` on a store, [a stranger read the shards](a-store-that-all-share-shows-the-weights.md). That page also has two hints that kept a stranger's keys, an upload to an empty store, and `id` before each upload.
Beside the rule, [a stranger's script ran from `/tmp`](a-node-without-the-working-folder-runs-a-strangers-script.md). Reading found no way around the check of owners itself, beyond those under Cost.
These were run: a job of a user without a passwd entry, below the folders of two colleagues without one, trained; the check of its `RUN_DIR` passed without `id` on `PATH`; and a `RUN_DIR` with 100,000 files in `logs` and `history` took 0.3 to 0.6 s on a local disk. A network file system may need a request for each file.
These were only read. `id` runs when a node or a launcher starts, and on a blocking thread at a host's first upload, but not on a thread that has heartbeats to send. No process with CUDA was tried.
A colleague can go on in a team's store if `id` knows whoever began the run, but not in a store that everyone may write to.
