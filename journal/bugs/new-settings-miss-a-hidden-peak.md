# New settings miss a peak that the scheduler does not save

Ids: 9c8-ops-12. Found by the independent test of the operator's tools.

**How it showed.** A scheduler saved only its count. Its peak went from 0.1 to 0.001, and the next update still had 0.1.

**Cause.** The schedule was replayed only if a logged value differed.

**Fix.** It is replayed at every change. A checkpoint notes whether `on_step` or a hook has ever changed a rate. If not, the rate is simply the new replay's. See [the rule](new-settings-undo-a-second-schedulers-decay.md).

**Tests.** `test_schedulers_that_share_the_rate_or_hide_their_settings`.

**Cost.** A hidden change is still missed if the script has changed the rate too, or steps that scheduler itself, since nothing shows the old value.
