# A host that was still starting undoes a stop

Ids: promises-4, CONTROL-1, the first half of DATA-20.

**How it showed.** `stop --wait` exited 0 while a restarted host was importing PyTorch. That host then resumed the run, and trained alone.

**Cause.** Any hello resumed a stopped run. Nothing said when its process had begun.

**Fix.** A hello has the age of its job: that of the launcher, or else of the process. The leader compares it with how long it has known of the ending, and counts
the hello's time on the network against it. Each coordinator writes down, by its own clock, when it applied the ending, so its restart changes nothing. Under
Kubernetes every process is new, so its manifests turn `new_hosts_resume` off, which now concerns only an operator's stop.

**Tests.** `only_a_job_that_is_younger_than_a_stop_undoes_it`, `a_second_stop_also_counts_for_a_job_that_is_still_starting` and
`where_everything_is_restarted_only_an_operator_undoes_an_operators_stop` in the simulator; `test_a_host_that_was_still_starting_does_not_undo_a_stop`.

**Cost.** A coordinator that never saw the ending counts from 2 s before its own start. If it leads, a job that is older is sent home, and must be started again.

**Attack.** The Slurm script's announcement undid a stop that was confirmed after its coordinators had started, [as `spareline run` did](a-starting-job-takes-back-a-stop.md), and so did launchers that started after such a stop.
The announcement now yields to any stop that the present leader has logged, and the launchers of an announced Slurm job undo nothing.
`test_a_job_does_not_undo_a_stop_that_was_given_while_it_started` shows it with the batch script.
