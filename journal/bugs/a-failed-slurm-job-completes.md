# A Slurm job completes although it has failed

Ids: DATA-3.

**How it showed.** The batch script exited 0 when a resumed job's script could not start, when the code after the loop raised, and when the
last step had not reached the store. Slurm would have started the jobs that depend on it.

**Cause.** Its verdict was only that the run's state was `stopped`, which could also be the last job's.

**Fix.** The verdict is `is_success` in the status, which covers the save and the code after the loop. If the run has not ended anew during
the job, every launcher must have exited 0 too.

**Tests.** `deploy/tests/test_slurm_verdict.py`, with stand-ins for Slurm's commands.

**Cost.** The hosts of a job start only once the coordinators have a leader, or after 60 s.

**Attack.** A failure that only one launcher knew of, such as a script that had left its loop, was not in `is_success`, by the code. It is in the log now. The script's tests and the case `slurm-failed-final-save` pass.
