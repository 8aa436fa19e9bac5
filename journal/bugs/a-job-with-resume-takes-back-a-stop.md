# A job with `--resume` took back a later stop

Ids: checkpoints-b1.

**How it showed.** `spareline run --resume` had started its coordinators, and `spareline stop` exited 0. The run then trained on.

**Cause.** The job's `resume` counted from when it was sent, and was given anew if a stop had overtaken it. So it was under `--rewind-to` and `--new-settings`, in the Slurm script, and for `resume --if-stopped`.

**Fix.** A stop from before the job began is rightly undone, because starting the job is the later word. One from after that stands.
A job that starts its coordinators gives its commands as of the beginning of their term. The answer to a command names its log entry, and the job's next command counts from there. `resume --if-stopped` alone counts from its first status. None of them is given anew.

**Tests.** `test_a_job_does_not_take_back_a_stop_that_came_while_it_started` now runs with `--resume` and `--rewind-to` too, and `test_a_job_does_not_undo_a_stop_that_was_given_while_it_started` with `--resume`.

**Cost.** If the last job's stop ends only after the new coordinators have started, `--resume` undoes no more than that stop. Under `--rewind-to` and `--new-settings`, a job that is overtaken is refused.

**Attack.** If the leader died after the stop, and the job first heard from the next one, the job counted from that later term and undid the stop (checkpoints-a5). The status now has the first term in which the coordinator's process has known a leader,
and the job counts from there. The first of those tests now kills the leader too. A leader that has itself been restarted between the stop and the job's first status does not know that term, which was [fixed later](a-restarted-leader-lets-a-job-take-back-a-stop.md).
