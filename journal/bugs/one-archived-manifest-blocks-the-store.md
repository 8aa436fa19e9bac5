# One archived manifest blocks the store

Ids: 9c8-outside-3. Found by the independent test of assumptions about other software.

**How it showed.** S3 had archived an old pinned checkpoint, so that its manifest could not be read. No later checkpoint reached the store, and no other run could begin there.

**Cause.** A host reads all manifests before it writes one, since they can show that the log has lost entries. It gave up at the first error.

**Fix.** A host passes over a manifest that it cannot read, unless that is newer than every checkpoint that the log lists in the store. A record that cannot be read gives its log id by its name. Coordinators use whatever they can read. A sweep keeps what it cannot read, and goes on.
The independent test of this fix (sums-7) found that one checkpoint that could not be deleted still ended every sweep. The sweep now goes on there too. It reports a failure only
if no later checkpoint has been retired yet, or more than four are stuck (`a_sweep_goes_on_after_a_checkpoint_that_it_cannot_delete`).

**Tests.** `a_checkpoint_that_cannot_be_read_is_listed_and_may_be_unknown_to_the_log` and `a_sweep_keeps_what_it_cannot_read_and_goes_on`.

**Cost.** An archived checkpoint that has expired stays until an operator removes it.

**What is left.** The store still counts as failing if neither the run's record nor any of its manifests can be read.
