# A blamed host keeps its slot through a restart

Ids: known-42, gradients-12.

**How it showed.** A host whose connect hung before the loop was once blamed, started over, and got its slot back although a spare was idle.

**Cause.** After the probe of a set-up all ranks announce a restart. The leader keeps the slot of such a host, and did not ask whether it was unfit. Its new process then joined without the blame.

**Fix.** No slot is kept for an unfit host. One that could not be reached stays blamed when a new process joins under its name, since that has the same NIC.
As before, it gets another chance if no spare has come soon after its quarantine.

**Tests.** `a_blamed_host_that_announces_a_restart_makes_way_for_a_spare`, which was an expected failure, and `a_host_that_could_not_be_reached_stays_unfit_when_its_process_starts_over`.

**Cost.** A spare may take the slot of a host whose NIC was repaired within its quarantine.

**Attack.** A second reader saw both tests fail without the fix. Another tried to have the lasting blame keep a repaired host out. In the simulator the path healed, and then the host restarted, alone, with the leader, or in a blackout.
With and without spares, for groups of one and of two, the run was whole again after 2 s. The simulator announces no restarts, so that half was only read: a new slot clears the blame, so hosts cannot displace each other without end.
