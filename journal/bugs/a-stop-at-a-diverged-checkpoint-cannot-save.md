# A run that stops at the step of a diverged checkpoint cannot save its weights

Ids: known-48.

**How it showed.** Under `accept_divergence`, a held run replayed to other weights at the step of a checkpoint. A stop then exited 1, and no command could save.

**Cause.** A step has one checkpoint, and the diverged one kept that place.

**Fix.** If no later step is coming, the new weights take the place of a diverged checkpoint that is not pinned. The store sets the old manifest aside and keeps its shards, as after `accept-loss`. With a pin, the stop fails and says to unpin it.

**Tests.** The store's `exercise`. The simulator's test went when a [rollback](../rolling-back.md) replaced the divergence. The simulator's checker now lets a diverged checkpoint without a pin give way.

**Cost.** `export --step` gives the new weights for that step.

**Attack.** A second reader found that the two checkpoints can have one id, so a delayed upload of the old manifest could replace the new one. The store now refuses that, and `exercise` shows it.
