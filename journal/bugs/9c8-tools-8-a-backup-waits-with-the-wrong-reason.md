# `spareline run` hides why its coordinators wait

Ids: 9c8-tools-8. Found by the independent test of the operator's tools.

**How it showed.** On a backup of a live run, the command's last word was "below quorum", while the coordinators waited for `accept-loss`.

**Cause.** It printed hints only from a leader, and a new line only if the state had changed. Both pauses have the same state.

**Fix.** After 10 s without a leader, it prints each new reason for the pause, with its hint.

**Tests.** `a_lasting_wait_of_the_coordinators_is_reported_once_with_its_hint`.
