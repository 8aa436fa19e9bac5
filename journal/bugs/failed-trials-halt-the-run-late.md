# After failed trials the run halts late, and blames the machines

Ids: checks-e3.

**How it showed.** Two new processes that lacked a value failed their [trials](a-return-is-a-pass-late.md), and the only older one then died with no spare to take its slot. Nothing committed. But the step was retried 19 times,
with two passes each, and the halt advised a spare or a higher tolerance. Neither would have mended the script.

**Cause.** The older process had taken the disputed batch along. The batches that were left counted as disputed, and never as a difference between new and old.

**Fix.** If another new process confirms a gradient of the one that failed its trial, the run halts at once and names the script, as it does after a check.

**Tests.** `new_processes_that_agree_after_failed_trials_halt_the_run_for_the_script`, which failed before.

**Cost.** None is known.

**Attack.** Only by its author, by reading. If the process that failed has left too, the others' agreement says nothing about the script, so the earlier halt remains.
