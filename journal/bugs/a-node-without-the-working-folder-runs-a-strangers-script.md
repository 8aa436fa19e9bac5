# A node without the working folder runs a stranger's script

Ids: sec-e8.

**How it showed.** Slurm starts a task in `/tmp` if it cannot enter the job's working folder, as on a node that has lost a mount. DEPLOYMENT.md names the script by a relative path, and so does the Slurm script's default.
A stranger had put a script of that name below `/tmp`, and it ran as the job's owner.

**Cause.** The script's path was left unchecked because the owner chooses it. But the owner had not chosen this folder.

**Fix.** The batch script and each launcher's task refuse to go on in `/tmp`. A coordinator needs no working folder, so it goes to `/`.

**Tests.** `test_a_node_that_lacks_the_working_folder_runs_nothing_from_tmp`, `test_a_job_does_not_begin_in_tmp`.

**Cost.** No job can be submitted from `/tmp` itself. A node that lacks the working folder starts no hosts even if all paths are absolute, and the job fails if that is its first node.

**Attack.** First by its author, with the real script, two users who are not root, and a stand-in for `srun` that goes to `/tmp`. The planted script ran before the fix and not after it. That Slurm does so was read in its source and in its users' logs, and no real Slurm was tried.
A working folder or a script on a node's own disk is still the owner's choice, and SECURITY.md says so. So is an empty entry in `PATH` or `LD_LIBRARY_PATH`, which acts before the script's first line.

A second reader found no way around it, by reading and by running its two tests. No step loads anything from the working folder before the check, and the launcher adds no empty entry to `PYTHONPATH` and starts no `python -c` or `python -m` of its own.
