# Megatron's first update with new settings has the peak rate

Ids: 9c8-titan-1. Found by the independent test of the Megatron connector.

**How it showed.** The peak of a cosine was halved, and the next update had nearly three times the earlier rate.

**Cause.** The scheduler was a plain entry of `state`, so nothing computed the rates again.

**Fix.** It is `Seekable`, so the replays advance it to its count of samples. That sets the weight decay too. See [the rule](new-settings-undo-a-second-schedulers-decay.md).

**Tests.** `test_new_settings_give_the_first_update_the_new_schedules_rate`.

**Cost.** None.
