# No restarted host finds a leader that has moved

Ids: CONTROL-12.

**How it showed.** A coordinator was replaced at a new address, and came to lead. Hosts that a launcher restarted afterwards never joined.

**Cause.** Only the leader told hosts the addresses. Launchers and commands knew only those that they had been given.

**Fix.** Every coordinator that has a run tells a host the addresses when it connects. The admin client also asks the addresses that a status of its own run lists.
`spareline launch` gives the hosts that it restarts the new address of each coordinator that has moved, so all of them may move during a job.

**Tests.** `a_host_and_a_command_with_the_old_addresses_find_a_leader_that_has_moved`, `restarted_hosts_get_the_address_of_a_coordinator_that_has_moved`, and the case `control/moved-leader-and-a-restarted-host`.

**Cost.** The protocol has a new message.

**Attack.** The first test fails if hosts ignore a follower's addresses, and the second if the launcher follows no move. Learnt addresses [let another run in](another-run-at-a-learnt-address-ends-hosts.md), which is fixed.
By the code, a host with an empty folder still needs most of its given addresses to answer, and a launcher keeps a dead address that the run lists under another spelling.
