# A schedule's function is no setting

Ids: DATA-11, titan-2, titan-4, titan-5, titan-8.

**How it showed.** Under Hugging Face and torchtitan, a run from the store trained at the rate 0, and Lightning's average of the weights stood still. A changed
schedule was followed silently, or got a healthy host called corrupt. After a blackout, a new rate or another number of steps halted the replay.

**Cause.** All of these schedules are `LambdaLR`s, whose `state_dict` leaves out the function. torchtitan's container also leaves out the base rates.
The trainers' counters were inherited although a new run counts from 0, and parameter groups were compared by their index.

**Fix.** `state/schedules.py` makes the function of any `LambdaLR` a named setting: a digest of its values at 1,143 steps, and the plain values that it
refers to. A replay builds a copy of the function with the earlier values, and uses it if it has the earlier digest. A table of all rates would not fit in the log.
A run from the store goes on with a schedule only if that is the same and has enough steps left. It finds each parameter group's predecessor by its
hyperparameters, and resets the trainers' counters. torchtitan's base rates follow `initial_lr`, which is saved.

**Tests.** `python/tests/test_schedules.py`, `test_a_schedule_goes_on_when_the_optimizer_is_divided`, and the tests of a replay's schedule and of a run from the store in the three trainers' files.

**Cost.** A schedule that depends on the number of steps now needs `--new-settings` when that changes. So does, once, an earlier run that has a `LambdaLR`.
The function is called about 2,300 times at the start. A replay across a change of the function's own code still differs and halts, after a warning that names the schedule.
A recovery from the store with an unchanged recipe starts the schedule anew, since the new run has all of its steps before it.

**Attack.** A function's [side effects](comparing-a-schedule-runs-its-side-effects.md) were run ahead of time. A replay could not rebuild a function whose length was a numpy integer or a keyword-only default.
A run from the store went on with a `CosineAnnealingLR` that had ended, and could not tell another function from that of an earlier version's checkpoint. All are fixed.
A run with a `LambdaLR` that 51cc3b88 had stopped was refused, and went on at the right rates with `--new-settings`. That flag stays: the earlier log cannot show whether the function is the same.
In `a-restarted-host-has-another-schedule` only one host is left, so the last save waits out `final_save_s`, as CHECKPOINTS.md says. The case stops waiting before that.

The case `titan/a-restarted-host-has-another-schedule` looked for the word "refused", which the refusal does not have, so it took the right outcome for a host that came too late. It now demands the refusal that names the schedule. It used to pass a run that failed at its start, too.
A second reader found the new form stricter: every outcome but that refusal now fails it.
