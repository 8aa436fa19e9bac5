# The length of Megatron's WSD decay is no setting of the run

Ids: 9c8-titan-2. Found by the independent test of the Megatron connector.

**How it showed.** A resume with another `wsd_decay_steps` needed no `--new-settings`, and a replay under it halted the run.

**Cause.** Megatron's `state_dict` lacks `wsd_decay_steps`, `lr_wsd_decay_style` and `init_lr`.

**Fix.** They are a named setting of a WSD schedule, and the scheduler follows the version of the step that it applies.

**Tests.** `test_the_length_of_a_wsd_decay_is_a_setting` in `test_megatron.py`.

**Cost.** A run of an earlier release with a WSD schedule needs `--new-settings` at its first resume. `increment` is still not recorded, nor is the `init_lr` of other schedules. Recording that would have made the example's own stopped runs need the flag.

**Rejected.** Saving them in the scheduler's state. That changes the digest of every stored state.
