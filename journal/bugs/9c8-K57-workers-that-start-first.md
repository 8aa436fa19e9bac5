# Workers that start before a stopped run's coordinators exit

Ids: 9c8-K57. It was a known issue, and is narrower than it was listed.

**How it showed.** Once, in a test with slow syncs: workers that were seconds older than the coordinator were told that their run had stopped.

**Cause.** Only a job that is younger than the stop may reopen the run. A coordinator notes the time at which it applied the stop. One that has no such note takes the stop to be two seconds older than itself.

**What was tried.** Staged as it was listed, with workers five seconds ahead, it does not show: `hosts_may_start_long_before_a_stopped_runs_coordinators` passes without a change.

**Fix.** It did show if the coordinators were killed between writing the stop's entry and applying it, as followers are when all are ended right after `stop --wait`. An ending is at least as old as the last write of the log that has it, so a coordinator without a note takes that file's age.
`hosts_may_start_long_before_coordinators_that_have_not_noted_the_stop` fails without that.

**What stays.** A coordinator that was down at the stop lacks the entry, and cannot win the first election. The workers still exit if it takes over in a second one, before the first leader has admitted any of them. The log has the stop's time, but by another machine's clock. With skew, a restarted worker of the old job would then undo an operator's stop, so we did not use it.
