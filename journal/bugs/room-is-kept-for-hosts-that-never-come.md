# A coordinator keeps room for hosts that never come

Ids: CONTROL-13.

**How it showed.** With a limit of 256 open files, a launch of 24 machines with two hosts each stuck at 21.

**Cause.** The coordinator took every machine to have eight hosts, and kept room for the missing ones for as long as the machine's relay stayed connected.

**Fix.** A host's greeting says how many hosts its machine has. The room for hosts that are still missing is given up five minutes after the latest of their mates came.
A shorter time would let machines that start in waves fill the descriptors with batches that are not whole.

**Tests.** `no_room_is_kept_for_hosts_that_a_small_machine_does_not_have`, `the_room_for_hosts_that_never_come_is_given_to_others`, and the case `control/relays-use-up-the-connection-limit`.

**Cost.** The greeting has a new field.

**Attack.** Each of the two tests fails without its half of the fix, and the case passes. Nothing else was tried.
