# What a trainer's hook writes is lost with the main process

Ids: the trainers' part of 9c8-K7. The project had listed it as a known issue.

**How it showed.** In four ways:

1. A save in `on_step_end` or `on_train_batch_end` was missing if the main process died in that step.
2. So was a start hook's, if a spare began the run in place of the process that had died in it.
3. A kill in `save_model` tore the earlier model.
4. A late worker's `torch.save` in the `on_evaluate` of `eval_on_start` replaced trained weights.

**Cause.** Only the trainer's own evaluations and checkpoints counted as a step's work, and only they were written beside their place.

**Fix.**

1. A step has work if the script has such a hook, and the next main group calls it again. It first sets back the attributes that its own call has changed.
2. In a new run, the other processes wait until a main one has ended its start hooks.
3. `save_model` writes into a scratch folder, and renames each file if its process is still the main one.
4. In those hooks, `torch.save` and safetensors replace no file unless the process is the main one.

**Left.** A sharded model's groups do not wait for the start hooks.
The repeat counts twice in a global variable. A Lightning hook that needs the batch or the outputs is lost if no other group has computed the step.

**Tests.** `test_a_group_that_is_given_a_step_writes_what_rank_zero_would_have`, and the last three of `test_trainer_files.py`.

**Cost.** A hook's output may appear twice after a fault. Under Lightning, such a hook keeps one batch alive during the next pass.
