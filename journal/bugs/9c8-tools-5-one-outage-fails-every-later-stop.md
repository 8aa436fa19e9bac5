# One outage of the store fails every later stop

Ids: 9c8-tools-5. Found by the independent test of the operator's tools.

**How it showed.** The store was down during a stop, and the next jobs ran on other machines. Each of their stops exited 1 for a pinned checkpoint that the store had.

**Cause.** A look that the store did not answer gave the same label as a damaged shard. Only an upload took that away, and the disks were gone.

**Fix.** The log tells the two apart. Every save and stop looks again for a checkpoint that only an outage has left in doubt, and it is durable again once it is found. A damaged one still needs an upload, since a look reads no shard.

**Tests.** `a_pin_that_an_outage_has_left_in_doubt_is_found_again_without_its_disks`.

**Cost.** A new kind of entry, and a field in the run state. A label that an earlier release has given does not say why, and stays.
