# New settings lose the cuts of a `ReduceLROnPlateau`

Ids: 9c8-ops-5. Found by the independent test of the operator's tools.

**How it showed.** The scheduler had cut 0.1 to 0.001. After a resume with 0.05, the rate was 0.05.

**Cause.** Only a group with an `initial_lr` was scaled, and this scheduler sets none.

**Fix.** The rate keeps its ratio to the initial one. See [the rule](new-settings-undo-a-second-schedulers-decay.md).

**Tests.** `test_schedulers_that_share_the_rate_or_hide_their_settings`.

**Cost.** None.
