# A full log disk fails a job that has saved

Ids: ENDING-a6.

**How it showed.** With a file of reports that could not be written, the code after the loop finished and was run again all the same.

**Cause.** A host tells its launcher that it has left the loop through a file in `logs/`. Without that line its exit counts as a failure. This errs on the
safe side: it cannot give status 0 without a model.

**Fix.** The launcher keeps a file in memory for each host, which the host opens through `/proc`. Like the file on disk it never makes a host wait, and it
reaches a script behind a wrapper. The launcher frees what it has read. The line in which a host announces its batch size no longer raises on a full disk.

**Tests.** `test_a_job_whose_reports_cannot_be_written_saves_once_and_succeeds`. As an expected failure it had one host, and so could never have exited 0,
because a checkpoint needs two. It now has two, neither of which can write its file.

**Cost.** One descriptor for each host in the launcher. A script in a container that cannot see its launcher's process still reports through the file in `logs/`.
