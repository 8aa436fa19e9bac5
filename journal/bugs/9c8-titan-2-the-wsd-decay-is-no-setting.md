# The length of Megatron's WSD decay is no setting of the run

Ids: 9c8-titan-2. Found by the independent test of the Megatron connector.

**How it showed.** A resume with another `wsd_decay_steps` needed no `--new-settings`, and a replay under it halted the run.

**Cause.** Megatron's `state_dict` lacks `wsd_decay_steps`, `lr_wsd_decay_style` and `init_lr`.

**Fix.** They and `increment` are named settings, and the scheduler follows the version of the step that it applies.

**What failed.** The first fix made every stopped WSD run need `--new-settings`, since its log lacked the new name. Such settings are now optional. The leader compares only those that the log has, and tells each host their names.
The host leaves the others out of its state, whose digest covers the settings.

**Tests.** `test_the_length_of_a_wsd_decay_is_a_setting` and the next in `test_megatron.py`, and `test_a_setting_that_an_earlier_release_has_not_recorded_needs_no_flag`.

**Cost.** In a run of an earlier release, an edit of a value that it has not recorded still passes, until the run has had `--new-settings` once.

**Rejected.** Saving them in the scheduler's state. That changes the digest of every stored state.
