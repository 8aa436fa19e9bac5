# New settings reach the pass a step late

Ids: none. The test that takes each trainer through every change of plan found it.

**How it showed.** In the first step after `--new-settings`, the pass still saw the old learning rate. A loss weight in `state` or in `param_groups` was likewise the old one, so that
step had another gradient than plain PyTorch's with the new value.

**Cause.** The state takes on a version of the settings in the update, so that a replay repeats the change and a pass leaves the digest alone.

**Fix.** The passes of that step borrow the new values and the new schedule, and give them back before the state is read (`Extras.lending`).

**Tests.** `test_the_first_pass_with_new_settings_has_them` and the two tests after it, and the rates in `test_trainer_changes.py`.
A scheduler's error now shows in the pass, so the script of `test_settings_that_cannot_work_are_refused_or_can_be_corrected` raises in `on_step` instead. A second reader found every assertion kept, but no test left for the scheduler's own error.
The old script halts after `step_retry_s`, with nothing committed. `test_a_setting_that_the_scheduler_cannot_use_halts_before_its_step_commits` now covers that.

**Cost.** In an earlier version's log, such a step gives another gradient if it must be computed again because its stored sum is lost. A schedule that Spareline steps is caught up
once more for each pass of that step. If its function changes something beside the rate, the pass still reads the old rate: such an effect could not be taken back when the pass is thrown away.

**Attack.** By its author: a tensor beside the value, a key that is added, and `find_changes` inside the pass. Sharded runs and replays are those of `test_plan.py`.
A second reader showed that the first form lent no changed schedule, and mended that for a `LambdaLR`, a cosine, a scheduler that `on_step` steps and a rate that is a tensor.
A third reader changed the length and the rate of six more of PyTorch's schedulers, among them a `SequentialLR` and a `ChainedScheduler`, and each pass read its update's rate.
