# Another run's leader ends a host

Ids: security-a5.

**How it showed.** One coordinator of three was dead, and the leader of another run had its address. Neither run had credentials, or both had the same. Hosts that restarted followed that leader, were refused, and ended for good: 3 of 6 in each set-up. A new host joined the other run.

**Cause.** A host follows the highest term that any of its addresses announces, and only the hello showed whose run that was.

**Fix.** A coordinator names its run when it accepts a connection. A host that is in a run, or whose folder is from one, treats a coordinator of another as absent, unless most of its given coordinators are. One that had no run yet is dialled again before it is followed.

A host with an empty folder, a launcher and a command know no ID. A leader needs a majority of its coordinators, so they believe one only when most of their
addresses answer for its run. A client remembers that ID, and then needs only the leader.

**Tests.** `another_runs_leader_at_a_dead_coordinators_address_costs_no_host`, `a_new_host_never_joins_another_run_at_one_of_its_addresses` and
`a_command_never_reaches_another_run_at_one_of_its_addresses`.

**Cost.** The answer to a greeting has one more field. When a coordinator that had no run first leads, hosts reconnect to it once. A new host or a command
that reaches at most half of its addresses waits, even if the leader is among them, as with a list that is out of date.

**Attack.** The rule failed for [an address that a host had learnt](another-run-at-a-learnt-address-ends-hosts.md), which is fixed.
With one follower left, `status` answered and `log` did not, although `docs/SECURITY.md` said that both do. The sentence is corrected.
