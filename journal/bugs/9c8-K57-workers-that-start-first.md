# Workers that start before a stopped run's coordinators exit

Ids: 9c8-K57. It was a known issue, and is narrower than it was listed.

**How it showed.** Once, in a test with slow syncs: workers that were seconds older than the coordinator were told that their run had stopped.

**Cause.** Only a job that is younger than the stop may reopen the run. A coordinator notes the time at which it applied the stop. One that has no such note takes the stop to be two seconds older than itself.

**What was tried.** Staged as it was listed, with workers five seconds ahead, it does not show: `hosts_may_start_long_before_a_stopped_runs_coordinators` passes without a change.

**What stays.** It still happens if the new leader was down at the stop, or was killed before it had noted it. The log has the stop's time, but by another machine's clock. With skew, a restarted worker of the old job would then undo an operator's stop, so we did not use it.

**A fix that was taken back.** A coordinator without a note took the ending to be as old as the last write of its log. That cured the staged case on an idle machine. In a loaded run, workers that had started within half a second of that write were still sent home, and we did not find out why.
