# A new worker overwrites the best model

Ids: 9c8-trainers-1. Found by the independent test of the trainers.

**How it showed.** With `eval_on_start`, a restarted worker evaluated its initial weights, and a callback saved them over the best model. The job exited 0.

**Cause.** transformers evaluates before Spareline's loop begins, and every process called `on_evaluate` and could save.

**Fix.** Before the loop, only the winner of [the election before the first step](rank-zeros-work-in-a-start-hook-is-dropped.md) calls `on_log` and `on_evaluate`, and saves. A sharded model calls them everywhere, as they may have collectives, but there too only the winner saves. A hook for an epoch that a process has missed saves nothing.

**Tests.** `test_a_new_process_saves_no_model_in_the_hooks_of_earlier_steps`, in `test_trainer_files.py`.

**Cost.** A process that starts after the first step logs no `eval_on_start`.
