# New settings reach the pass a step late

Ids: none. The test that takes each trainer through every change of plan found it.

**How it showed.** In the first step after `--new-settings`, the pass still saw the old learning rate. A loss weight in `state` or in `param_groups` was likewise the old one, so that
step had another gradient than plain PyTorch's with the new value.

**Cause.** The state takes on a version of the settings in the update, so that a replay repeats the change and a pass leaves the digest alone.

**Fix.** The passes of that step borrow the new values, and give them back before the state is read (`Extras.lending`).

**Tests.** `test_the_first_pass_with_new_settings_has_them`, and the rates in `test_trainer_changes.py`.

**Cost.** In an earlier version's log, such a step gives another gradient if it must be computed again because its stored sum is lost. If the schedule itself has changed, a pass that
reads the rate still sees the old schedule's for that step. The update has the new one.

**Attack.** Only by its author: a tensor beside the value, a key that is added, and `find_changes` inside the pass. Sharded runs and replays are those of `test_plan.py`.
