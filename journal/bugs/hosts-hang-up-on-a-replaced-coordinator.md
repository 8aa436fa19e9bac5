# All hosts hang up on a replaced coordinator when it first leads

Ids: operating-a1.

**How it showed.** In the test of [a moved leader](no-host-finds-a-leader-that-has-moved.md), every host was blamed for a closed connection, and the run paused for a moment.

**Cause.** The hosts had connected while that coordinator's disk was empty, so they could not know its run. They dialled it again only when it announced that it leads, and it took that for their death.

**Fix.** A coordinator tells its hosts as soon as it has a run, and they dial again then.

**Tests.** `a_host_and_a_command_with_the_old_addresses_find_a_leader_that_has_moved`.

**Cost.** None.

**Attack.** The test fails without the fix. Nothing else was tried.
