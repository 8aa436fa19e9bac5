# A restarted leader let a starting job take back a stop

Ids: the rest of checkpoints-a5.

**How it showed.** `spareline run` had started its only coordinator, and `spareline stop` exited 0. The coordinator was killed before the job had read a status. The run then trained for over 7,000 steps.

**Cause.** A job gives its commands [as of its coordinators' first term](a-job-with-resume-takes-back-a-stop.md), which only their processes knew.

**Fix.** Each coordinator writes that term into its folder, unless the file is there. `spareline run` and the Slurm script remove the files before they start the coordinators, and take the least term of all folders.

**Tests.** `test_a_job_does_not_take_back_a_stop_although_its_leader_has_restarted`, which fails without the fix.

**Cost.** One small file in each coordinator's folder, and the flag `resume --coordinators-in`. A job script of one's own that passes only `--before-this-job` still relies on the leader's process.

**Attack.** A second reader only read it. A file that an earlier job has left, or writes late, gives an earlier term, so the job then undoes less and not more. If no coordinator can write the file, only the leader's process knows the term, as before.
