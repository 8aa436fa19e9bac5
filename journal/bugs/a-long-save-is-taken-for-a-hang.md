# A long save is taken for a hang

Ids: hangs-a1. The fixes of [known-15](a-run-waits-for-ever-if-every-group-hangs.md) and [known-16](a-hang-in-an-evaluation-holds-all-groups.md) caused it.

**How it showed.** With shortened limits, and scripts that were calling modules and writing all the time:

- The only group saved outside `run.evaluating()`. A spare took over and finished the run, and the process was killed in the middle of its save. The status was 0.
- A group was left behind in `run.evaluating()` and went back to work. It was killed a minute after the run's end, with status 0 and no message.
- Both groups had a long `on_step`. The run restored from step 0 and killed them.

**Cause.** Those limits went by time alone.

**Fix.** `slow_work.py` watches a script whose step does not change. One that calls modules or moves data is *at work*. Every limit after which the leader gives up a host that the run needs,
or kills one, is then `user_code_s`, and after the run's end its launcher lets it live for that long too. A process that is killed in `run.evaluating()` gets a warning.

**Tests.** `test_the_only_group_is_not_given_up_while_it_is_at_work`, `test_the_end_of_the_run_waits_for_a_host_that_was_left_behind_and_is_at_work` and `test_slow_work`.

**Cost.** A thread that wakes twice a second, and a flag in each report. A script that loops for ever and prints, or calls a module, holds a run that needs it for `user_code_s`.
After a step of over a second, a real hang may be given up 15 s later, and killed up to 20 s later at the end of the run.
Work that shows neither sign, such as a wait for a remote service, is still taken for a hang unless `run.evaluating(seconds=...)` declares it.
Each rank is judged alone after the end, so one that only waits for a saving rank is killed.

**Attack.** A second reader ran the watcher alone beside four kinds of save. It missed a shell pipeline such as `tar | gzip`, because it looked only at the script's own children. It now follows their descendants, and `test_slow_work` has that case.
It also misses an upload through a plain socket and writes through `mmap`, which the kernel does not count as reads or writes. Those need `run.evaluating(seconds=...)`. The leader's limits were only read. It has not run on a GPU.
