# A Slurm job misjudges its coordinators' end

Ids: 9c8-operator-3. Found by the second independent test of the operator's tools. So was 9c8-operator-4.

**How it showed.** A job whose run.toml was refused never ended. One whose coordinators got SIGTERM first exited 1, although it was saved.

**Cause.** The script waited for its launchers if a `stopped.cbor` existed. The first job found the last one's, and the second had none, because its run was only held.

**Fix.** It waits if it has had SIGTERM, or the coordinators have exited 0, and then takes the launchers' status.

**Tests.** `test_a_job_whose_coordinators_are_refused_ends_despite_an_earlier_stop`.

**Cost.** A job of which only the coordinators ever get a signal ends ten minutes later.
