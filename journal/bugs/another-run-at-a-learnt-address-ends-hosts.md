# Another run at a learnt address ends all hosts

Ids: security-a9.

**How it showed.** Hosts were given one coordinator's address, and learnt the other two. One of those died, and another run's leader got its address. Every host followed that leader, was refused and ended, while its own leader was well.

**Cause.** The [earlier fix](another-runs-leader-ends-a-host.md) counted all addresses with another run, but compared that number with the given ones alone. It would also have let a host go whose coordinators had all moved.

**Fix.** Only given addresses count, and a host that is connected to a coordinator of its own run shuns every other.

**Tests.** `a_host_that_was_given_one_address_shuns_another_run_at_one_that_it_has_learnt`, `a_host_that_reaches_its_run_shuns_another_at_all_of_its_given_addresses`.

**Cost.** If a new run has replaced most coordinators but one of the old run is left, its hosts wait with a warning where they used to exit.

**Attack.** The case above now trains on, also through a host's restart. A second reader gave the other run the only address that a running host was given. The host stayed, and left only when its own two coordinators were killed too, as intended.
Without the fix, the unit test fails, and the test with processes failed in one of two runs.
