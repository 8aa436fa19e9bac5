# `verify` passes a store that has gone

Ids: 9c8-tools-4, 9c8-ledger-4. Found by the independent tests of the operator's tools and of the core.

**How it showed.** The store was unmounted or emptied while `checkpoint verify --store` ran. It called every unread checkpoint "replaced by a newer one meanwhile", and exited 0.

**Cause.** It excused a checkpoint that a second listing lacked, without looking for a newer one.

**Fix.** A checkpoint is excused only if its run has a newer one. If the newest is replaced, `verify` goes on to its successors, and exits 1 after ten such searches.

**Tests.** `verify_fails_if_the_store_goes_away_meanwhile`.

**Cost.** Beside a run that replaces its checkpoints faster than they can be read, `verify` now fails.
