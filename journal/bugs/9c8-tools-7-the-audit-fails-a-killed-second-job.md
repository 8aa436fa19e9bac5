# The audit fails a sound run whose second job was killed

Ids: 9c8-tools-7. Found by the independent test of the operator's tools.

**How it showed.** `audit` said "step N was committed, but steps.jsonl lacks it" of a run that had ended once, had been resumed, and was killed or still ran.

**Cause.** `spareline run` writes that file at its end, and the first job's stayed.

**Fix.** A job removes it once it has a leader, before its workers start. A job whose logs are lost gets no leader, and keeps the file.

**Tests.** `a_job_removes_the_last_ones_list_of_steps_before_it_trains`.

**Cost.** None. `spareline log --json` gives the list while a job runs.
