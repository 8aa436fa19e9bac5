# A renamed run loses its local folders

**Found by** the independent test of the operator's tools.

**How it showed.** After a killed job and a rename of the run's folder, the next job rolled back durable steps.

**Cause.** The batch script named the nodes' folders by a hash of the run's path.

**Fix.** The name is kept in the run's file `local-folder`, with the folder's inode and path. A copy and a new run get a random name, since a hash would give a new run at the old path the renamed one's folders. A run of an earlier release keeps its hash.

**Test.** `test_a_renamed_run_keeps_its_local_folders_and_shares_them_with_no_other` and the test after it, in `deploy/tests/test_slurm_verdict.py`.

**Cost and limits.** A folder on another file system takes the name over if the old path no longer has it. That cannot be told from a copy whose original was then renamed; the move is far more common, and mistaking it rolled back durable steps. A run of an earlier release needs one job before it is renamed.
