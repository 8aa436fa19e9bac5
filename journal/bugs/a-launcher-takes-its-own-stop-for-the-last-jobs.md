# A launcher takes its own job's stop for the last job's

Ids: tests-b2.

**How it showed.** `test_only_a_job_that_is_submitted_with_resume_ends_a_hold` failed in about one run of a hundred on busy cores. The job had stopped cleanly, and exited 1 because a host had "ended with the job before this one".

**Cause.** A launcher took the end in its first polled status for the one that it had found. If its hosts joined, stopped and exited before that poll was read, this was their own end.

**Fix.** The launcher takes that end from the status that it has before it starts any host.

**Tests.** `an_end_that_comes_before_the_first_poll_is_not_taken_for_the_last_jobs`, and that test.

**Cost.** None.

**Attack.** A second reader only read it, and found nothing. A status that is not the leader's sets no end, and the first poll then does as before.
