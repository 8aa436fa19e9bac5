# Restarting a sick process

2027-01-10

**Problem.** Under `run.train`, an exception ends only its pass. A process whose GPU memory had leaked away was therefore evicted, came back as the same
process, and failed again. Three such processes left a run of four groups 35% of its pace, with 38 evictions in two minutes. A `for` loop dies of the error, and so did better.
If all processes ran out of memory in the same step, the run halted and blamed the script.

| Option | Verdict |
|---|---|
| End the process at any `OutOfMemoryError` | A long batch would cost a process on each machine that tries it. It also misses used-up descriptors and broken handles. |
| Let the process count its own failures and exit | It cannot know whether it has the last copy of the state. In an outage, all processes would exit together. |
| Restart at the first failure that another worker does not share | One failed read would cost a spare, or minutes without one. The trial of its return is a second test within three steps. |
| **The leader restarts a process at its second such failure** | Chosen. The third failure is what makes a host unfit, so only a new process can cost its machine that. |

**When all fail.** Nothing then tells a leak from a bug or an outage, except a new process. So exactly one is restarted, once its control has failed too, and the halt for
a script's error waits for its successor. A process that has applied no step counts as new already, so a script that fails in its first step halts as before.

The leader counts only processes whose launcher has reported an exception, because nothing would start any other again.

**Result.** In one run of the same three failures, each process was restarted after two evictions, and the run had 99% of its pace afterwards.

**What stays.** If all groups fail at once, the run stands still for `step_retry_s` and one start of a process. Without a spare or a durable last step, a lone group is not restarted, and the run halts as before.
