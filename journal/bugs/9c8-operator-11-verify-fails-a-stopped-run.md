# verify finds bad copies in a cleanly stopped run

Ids: 9c8-operator-11. Found by the second independent test of the operator's tools.

**How it showed.** `checkpoint verify` exited 1 after a clean stop, if the coordinators still ran.

**Cause.** A host that had left counted as a bad copy.

**Fix.** If no holder is running, the verdict is about the store alone. A checkpoint that only the disks have is reported as not read, which fails the command unless a newer one was read in the store.

**Tests.** `a_stop_ends_no_wait_for_a_later_hold_and_leaves_no_bad_copies`.

**Cost.** None.
