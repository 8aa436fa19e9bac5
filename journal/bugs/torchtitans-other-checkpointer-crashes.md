# torchtitan's other checkpoint manager crashes

Ids: titan-10.

**How it showed.** With `TorchCheckpointingManager.Config`, every host ended with an `AttributeError` for `async_mode`.

**Cause.** The integration took every checkpointer for a `CheckpointManager`.

**Fix.** Any other is refused by name before the host joins. The export is written through `CheckpointManager`, and only that has been tested.

**Tests.** `test_a_setting_that_is_not_supported_is_refused_by_name`, and the case `titan/the-other-checkpointer-crashes`.

**Cost.** None.

**Attack.** The fix was read by someone else, and its tests fail without it. No further case was built.
