# `verify` passes a pin that it has not read

Ids: 9c8-saves-3. Found by the independent test of the change that lets `verify` pass a stopped run, which caused it.

**How it showed.** Only the disks had a pinned checkpoint, and no host was running. `checkpoint verify` exited 0.

**Cause.** Any newer checkpoint in the store counted as the replacement of an unread one.

**Fix.** None replaces a pin.

**Tests.** `verify_does_not_pass_a_pin_that_it_cannot_read`.

**Cost.** None.
