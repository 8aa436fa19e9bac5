# One crash strands a requeued job

Ids: 9c8-launch-1. It was found by the independent test of pre-emptions.

**How it showed.** A worker raised one `OSError` as it started in the job after a stop. Its launcher exited, and the job never trained.

**Cause.** Any crash in a stopped run was fatal, but a run stays stopped until the next job's first worker has warmed up.

**Fix.** A worker that has not warmed up gets `step_retry_s`, as in a new run.

**Tests.** `a_host_that_crashes_as_it_starts_is_restarted_after_a_stop_too`.

**Cost.** A resumed script that always fails as it starts ends its job only after that time.
