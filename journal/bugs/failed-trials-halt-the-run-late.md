# After failed trials the run halts late, and blames the machines

Ids: checks-e3, reader-e2.

**How it showed.** Two new processes that lacked a value failed their [trials](a-return-is-a-pass-late.md), and the only older one then died with no spare to take its slot. Nothing committed. But the step was retried 19 times,
with two passes each, and the halt advised a spare or a higher tolerance. Neither would have mended the script.

**Cause.** The older process had taken the disputed batch along. The batches that were left counted as disputed, and never as a difference between new and old.

**Fix.** If another new process confirms a gradient of the one that failed its trial, the run halts at once and names the script, as it does after a check.

**Tests.** `new_processes_that_agree_after_failed_trials_halt_the_run_for_the_script`, which failed before.

**Cost.** By reading, the run also halts and names the script if it was the older process that erred in the trials, and it leaves before that is shown.

**Attack.** By its author, by reading: if the process that failed has left too, the others' agreement says nothing about the script, so the earlier halt remains.

A second reader found in the simulator that the fix had caused a new bug (reader-e2). One new process erred in its trial only, the other passed its own, and the older one died. All 12 such runs halted and named the script, and all went on without the fix.
The failed trial had made the run forget the passed one. A process that has passed now counts as one that has trained, if no second older group is there to give an opinion.
`a_process_that_has_passed_its_trial_stands_in_for_the_older_one` failed before that. With a second older group the trials have different batches, so a pass still counts for nothing there.

A third reader ran 288 cases with three and four groups, with and without spares. One new process kept erring, by a factor of two, a wrong sign or NaNs, and the older one died at one of eight moments.
Then the process that had passed died too, or the faulty one restarted, or the leader changed. No wrong gradient of the disputed step committed.
In four runs the faulty machine was caught, both others died afterwards, and it then trained alone and unchecked, as `min_groups = 1` allows. BAD-DATA.md now says so.
