# A deleted store passed for one that has the checkpoint

Ids: storage-a6, saves-d4.

**How it showed.** With no live host and the store's whole folder gone, `save --durable` and `stop --wait` warned and exited 0. An operator could then have deleted the only copies, on the hosts' disks.

**Cause.** A store that could not be opened was taken to be visible only to the hosts. The commands also did not look if the last host died after they had been given.

**Fix.** Both exit 1 unless a host or the command itself has found the checkpoint. The status says when no host was left to look.

**Tests.** `without_a_live_host_the_command_itself_looks_at_the_store` has a new step. `a_look_at_the_store_that_the_hosts_do_not_live_to_make_is_not_taken_as_made` is new.

**Cost.** On a machine that cannot read the store, both commands fail for a run without live hosts, which includes one that has already stopped, and if the leader changes while they wait.

**Attack.** A second reader found by reading that only the leader's process knows that no host has looked. If that leader died just before the command's last poll, the command exited 0 (saves-d4).
Both commands now look themselves after any change of leader. `a_later_leader_cannot_say_that_hosts_have_looked_at_the_store` tests that rule, and the race was not staged on real processes.
A launcher's exit status still follows the log, without a look of its own.
