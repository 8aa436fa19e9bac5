# A hang in an evaluation or in a check's loader holds all groups

Ids: known-16, known-17, and half of promises-11.

**How it showed.** One of three groups slept in `run.evaluating()`, or while it loaded another group's batch. Nothing committed for 30 or 5 minutes.

**Cause.** Both phases had fixed limits, and nothing told a long evaluation from a hung one.

**Fix.** A thread watches the evaluating one for signs of life, and each restarts the clock that the leader sees. `run.evaluating(seconds=...)` puts that clock's start off.
After `late_max_s` of silence the group is left behind, and its process goes on. A sharded group keeps its collectives and its slots meanwhile: our first version aborted them, which lost the evaluation. A checker gets `late_max_s` beyond the other checkers' loaders, if the quorum can do without it.

**Still open.** Under Hugging Face and Lightning the main group declares `user_code_s` for its saves and its hooks. Their evaluations have [a fix of their own](a-trainers-evaluation-holds-all-groups.md).

**Tests.** `python/tests/test_hangs.py`, the detector's `a_checker_that_the_step_can_do_without_gets_little_time_to_load`, and `test_a_hang_in_the_repeat_of_an_evaluation_is_left_behind`.

**Cost.** An evaluation that waits for another process for over 20 s, and has not declared that, costs its group a resync. If the run ends before it does, it is killed after a minute without work.
One that hangs in a loop which prints or keeps the CPU busy may look alive, and is then waited for as before.
A sharded group that hangs there stays out for `user_code_s`, and if the quorum needs it, the run waits that long.

**Attack.** A block that was left behind and went back to work was killed after the run's end, with status 0: [hangs-a1](a-long-save-is-taken-for-a-hang.md).
A silent block at the last step was waited for. Under torchtitan with FSDP, a validation that was silent for 25 s was left behind and finished, and the other group validated the last step and exported.
The limit for a checker's loader was only read. It has not run on a GPU.
