# After a resume, a stuck run pages nobody

Ids: 9c8-user-7. It was found by the independent test of being on call.

**How it showed.** After `hold` and `resume`, a run that committed nothing had no age of its last commit, and a goodput of 100%.

**Cause.** Only a commit started the timeline's clock.

**Fix.** The run state reports `Change::Idle` with the entry that holds, ends or resumes it. The clock starts there, or when a new job's first groups begin to work.

**Tests.** `the_clock_runs_from_a_resume`, `the_clock_runs_in_a_jobs_first_step`.

**Cost.** None.

**What stays.** A job's start and its first step count neither as watched nor as lost.
