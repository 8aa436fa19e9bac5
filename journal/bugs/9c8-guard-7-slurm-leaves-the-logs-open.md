# The Slurm script leaves the logs open to every user

Ids: 9c8-guard-7. Found by the independent test of the guards.

**How it showed.** Under umask 022, another user read what the workers had printed.

**Cause.** The script made `logs` and `history` with a plain `mkdir`.

**Fix.** Each job closes both to others, also if an earlier job has made them. The group keeps what the umask gives it.

**Test.** `test_no_stranger_can_read_a_jobs_logs`.

**Cost.** None.
