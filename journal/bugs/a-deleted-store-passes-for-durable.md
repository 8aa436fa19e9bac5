# A deleted store passed for one that has the checkpoint

Ids: storage-a6.

**How it showed.** With no live host and the store's whole folder gone, `save --durable` and `stop --wait` warned and exited 0. An operator could then have deleted the only copies, on the hosts' disks.

**Cause.** A store that could not be opened was taken to be visible only to the hosts. The commands also did not look if the last host died after they had been given.

**Fix.** Both exit 1 unless a host or the command itself has found the checkpoint. The status says when no host was left to look.

**Tests.** `without_a_live_host_the_command_itself_looks_at_the_store` has a new step. `a_look_at_the_store_that_the_hosts_do_not_live_to_make_is_not_taken_as_made` is new.

**Cost.** On a machine that cannot read the store, both commands fail for a run without live hosts, which includes one that has already stopped.

**Attack.** A second reader only read it. A leader that is elected during a stop looks again. Two gaps remain, each of which needs a last step that was durable before the stop, a store that is deleted after that, and the death of every host.
Only the leader's process knows that no host has looked, so `stop --wait` exits 0 if that leader also dies between the end of the stop and the command's next poll. And a launcher's exit status follows the log without a look of its own.
