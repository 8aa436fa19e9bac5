# A new worker deletes the best model

Ids: 79c-scripts-10. Found by the independent test of users' scripts.

**How it showed.** With `eval_on_start`, a restarted worker's `on_evaluate` removed the best model's folder. Its save was then muted.

**Cause.** Every process called that hook before training, since a pass may read what it sets.

**Fix.** Only the main process calls it, and notes which of the variables and attributes that the hook names have changed. The others take those values.

They still call the hook if such a value cannot be saved or if there is no note, as in a run `--from-store`. A sharded model's ranks always call it.
There it can no longer remove, rename or overwrite a file that it has not created. A start hook that a new main process repeats could clear a folder in the same way, and has the same guard, except that it may open its log anew.

**Left.** A subprocess, another thread or a library's C code is not guarded.

**Tests.** `test_a_new_process_saves_no_model_in_the_hooks_of_earlier_steps` again forbids the call, and `test_a_new_process_sees_the_first_evaluation_but_saves_nothing` asks for the value. `test_a_new_process_destroys_no_file_in_its_first_evaluation` and the next test cover the guard.

**Cost.** The other processes of a new run wait for the main one's first evaluation.
