# A repeated start hook halts the run

Ids: 9c8-trainers-4. Found by the independent test of the trainers.

**How it showed.** A callback that loaded weights or set an attribute in a start hook halted the run after the first step, or after a kill.

**Cause.** A new main process called those hooks again, on the live model.

**Fix.** The first main process needs no second call. In any other, the state, the attributes and `requires_grad` are put back after it, and it saves nothing.

**Tests.** `test_start_hooks_write_once_and_a_new_process_keeps_the_metrics`, in `test_trainer_files.py`.

**Cost.** If the script has such a hook, a process copies its state to its disk once, when it first takes over.
