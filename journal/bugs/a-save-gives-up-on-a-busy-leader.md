# `checkpoint save` gives up on a leader that is busy for a second

Ids: steady-a2.

**How it showed.** On a loaded machine, `a_host_writes_the_record_if_no_coordinator_can` failed once with "no leader says which step the run is at", in a healthy run. The command exited 1 and saved nothing. 51cc3b88 has the same code.

**Cause.** The command began with one request for the status, which waits only a second for the leader once a follower has answered. An election at that time had the same effect.

**Fix.** It asks for the leader's status, and so keeps trying for five seconds, as other commands do.

**Tests.** `a_save_waits_for_a_leader_as_long_as_other_commands_do`.

**Cost.** Without a leader, the command fails after five seconds and not after one.
