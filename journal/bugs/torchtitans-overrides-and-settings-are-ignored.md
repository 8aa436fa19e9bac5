# Overrides and settings of torchtitan are ignored

Ids: titan-7.

**How it showed.** An engine's `optim_step` and a trainer's `should_continue_training` never ran, and `checkpointer.exclude_from_loading` had no effect. The status was 0.

**Cause.** The integration listed four methods that it refused, and so accepted every other one that it did not call.

**Fix.** `torchtitan/bypassed.py` lists the methods that do run, for the trainer, the engine, the optimizers and the checkpointer. Any other must be torchtitan's own, whether it
was replaced in a subclass, on the object or on torchtitan's class. A base class whose `__init__` or `train` would be skipped, further states in the checkpointer,
`exclude_from_loading`, `enable_first_step_checkpoint` and `purge_exempt` are refused too. Three things are now honoured: a profiler of the user's own runs, the engine's
counts of steps and tokens follow the run, and `DataloaderExhaustedError` ends a loader. Those three come from reading torchtitan's loop.

**Tests.** `test_a_method_that_would_not_run_is_refused_by_name`, `test_other_code_that_would_not_run_is_refused_and_the_rest_is_not`,
`test_a_setting_that_is_not_supported_is_refused_by_name`, and three cases in `titan`.

**Cost.** A trainer with such an override must move that code. A container with a step of its own is now refused after the model is built, and not before.

**Attack.** The fix was read by someone else, and its tests fail without it. No further case was built.
