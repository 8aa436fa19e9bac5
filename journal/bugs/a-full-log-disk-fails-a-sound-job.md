# A full log disk fails a job that has saved

Ids: ENDING-a6. It is open.

**How it showed.** With a file of reports that could not be written, the code after the loop finished and was run again all the same.

**Cause.** A host tells its launcher that it has left the loop through a file in `logs/`. Without that line its exit counts as a failure. This errs on the
safe side: it cannot give status 0 without a model.

**Fix.** None yet. The reports need a way that takes no disk space, and that also reaches a script behind a wrapper or in a container.

**Tests.** `test_a_job_whose_reports_cannot_be_written_saves_once_and_succeeds` is expected to fail.
