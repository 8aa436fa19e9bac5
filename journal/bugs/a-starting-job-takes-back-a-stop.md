# A job that is starting takes back a stop

Ids: commands-a1.

**How it showed.** `spareline run` was given for a stopped run, and `spareline stop` exited 0 as soon as the coordinators had a leader. The run then trained on.

**Cause.** The launcher announces its job with a command that cancels the last job's stop. That command counted as given when it was sent, and it was given anew if it was overtaken or got no answer.

**Fix.** The launcher starts its own coordinators, so the command counts as given at the beginning of their first term, and is never given anew.

**Tests.** `test_a_job_does_not_take_back_a_stop_that_came_while_it_started`, which trained for thousands of steps without the fix.

**Cost.** None. `--resume` and `resume --if-stopped` were [fixed later](a-job-with-resume-takes-back-a-stop.md).
