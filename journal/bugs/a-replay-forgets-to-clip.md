# A replay forgets to clip

Ids: gradients-7.

**How it showed.** A sharded run was killed, and resumed with `--new-settings` and no `clip_norm`. It replayed a committed step
unclipped, and went on with other weights.

**Cause.** Whether to measure the gradient's norm was decided from the script's own settings, before the host had learnt the earlier
ones. Every rank then reported a norm of 0.

**Fix.** A sharded model always measures the norm.

**Tests.** `test_a_sharded_replay_clips_although_the_new_settings_do_not`.

**Cost.** A sharded model without `clip_norm` reads its sum once more in each step, beside the exchange.
