# Another user prepares or reads a host's folder

Ids: security-3.

**How it showed.** Under the Slurm script, a module that another user had left in `/var/tmp` ran as the job's owner (`slurm-planted-code`), and every user could read the shards (`slurm-readable-weights`).

**Cause.** Folders were made with the umask's mode, and nothing looked at their owners.

**Fix.** Nodes, launchers, credentials, histories and new stores get their folders from `node/src/ownership.rs`. It follows a path one name at a time, makes what is missing with mode 0700, and refuses a folder or link of another user below a folder that everyone may write to. Data folders, the folder on `PYTHONPATH` and that of `spareline run` are closed if they were open. A launcher's `--dir` is not, because it may be a home folder.

**Tests.** The tests of `ownership.rs`, `a_folder_is_closed_to_other_users`, `test_a_launcher_refuses_a_folder_of_another_user`.

**Cost.** Colleagues cannot read a run's folder, or a store that Spareline has made. A user who takes the name of the Slurm script's local folder keeps hosts off that node until `SPARELINE_LOCAL_DIR` names another. Parents that an administrator has given to other users are trusted, or no project folder could hold a run.

**Attack.** Both original cases pass, and the tests fail without the checks. [A folder that was swapped during the run](another-user-swaps-a-hosts-folder.md) gave away shards and ran a module, which is fixed. A user who is not root, with umask 002, could run below a sticky public folder, in a colleague's project folder, in a volume of mode 2777, and with credentials laid out like a Kubernetes secret. A colleague's folder below a public one is refused. Missing parents get mode 0700 too, so a team must make a common `runs` folder itself.

**Second attack.** Another user's folder or link was refused in the path of a data folder, the credentials, a history and a new store. Under umask 002, all folders had mode 0700, and shards and sums 0600.
[A folder that was cleaned away and made again](another-user-remakes-a-cleaned-folder.md) ran a module, which is fixed.

**Third attack.** In [a rootless container](a-rootless-container-takes-a-stranger-for-root.md) another user's module ran, which is fixed.

**Fourth attack.** [Some paths were used unchecked](paths-are-used-before-they-are-checked.md), which is fixed. That page lists every path.

**Fifth attack.** [A folder of mode 0777 passed for a volume](a-folder-of-mode-0777-passes-for-a-volume.md), which is fixed.

**Sixth attack.** Both original cases pass, and no way into the hosts' local folders was found. But [a closed folder kept what was planted](a-closed-folder-keeps-what-was-planted.md), and another user's command ran, which is fixed.

**Seventh attack.** [A folder that was planted whole passed, and two remedies were unsafe](a-remedy-leaves-a-stranger-a-way-in.md). Another user's command ran and they read a shard, which is fixed.

**Eighth attack.** [A node without the working folder ran a stranger's script](a-node-without-the-working-folder-runs-a-strangers-script.md), and [a store that all share showed the weights](a-store-that-all-share-shows-the-weights.md). Both are fixed.

**Ninth attack.** No way to run code as the owner was found. With the store in a private folder, as DEPLOYMENT.md has it, no way to the weights was found either.
But [in a store that all share, a stranger's run passed for the owner's, and a store that was copied there could be read](a-strangers-run-passes-for-ones-own.md). Both are fixed.

**Tenth attack.** It looked only at stores. No way to run code as the owner or to read the weights was found, and none into a store in a private folder.
But [a stranger who took the name of a removed run](a-stranger-takes-the-name-of-a-removed-run.md) passed off their weights, stopped the run and had the owner's files deleted, which is fixed. No attack on this fix has failed in full yet.

**Eleventh attack.** [A reader took a store that a stranger had made again](a-reader-takes-a-strangers-store.md), and a request could reach one between a check and its use. One rule for all stores has replaced the special cases.

**Twelfth attack.** It looked at umasks. [Under a umask of 000, a user with the owner's primary group could change the Slurm script's `env`](a-umask-of-000-opens-the-checkpoints.md), which is fixed. So this attack did not fail in full either.

**Last attack. It found a hole, which is now fixed:** [a stranger who prepares PyTorch's compile cache](a-stranger-prepares-pytorchs-compile-cache.md) runs code as the owner of a script that uses `torch.compile` (sec-f14).
Against Spareline's own folders it failed. The owner trained `examples/gpt.py` under a umask of 000, once under the Slurm script and once under `spareline run` with credentials.
Meanwhile a second user with the same primary group kept trying to open every file for reading and for writing. They could write to nothing of the run's.
They could read checkpoints only under the Slurm script in a store that the owner had made with mode 0755, as documented, and could not enter a store that Spareline had made.
A trace of the paths that the processes used showed no other fixed name in `/tmp`, `/var/tmp` or `/dev/shm` than that cache and the hosts' local folder.
Under `spareline run`, which keeps the umask of 000, Python made the script's `__pycache__` open to all, as it does for any script. The script's folder is the owner's to protect.
The fix for a run behind a link (sec-f12) was only read. Races on names, the network and real Slurm were not tried again.
