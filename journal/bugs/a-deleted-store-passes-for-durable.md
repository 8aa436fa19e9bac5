# A deleted store passed for one that has the checkpoint

Ids: storage-a6.

**How it showed.** With no live host and the store's whole folder gone, `save --durable` and `stop --wait` warned and exited 0. An operator could then have deleted the only copies, on the hosts' disks.

**Cause.** A store that could not be opened was taken to be visible only to the hosts. The commands also did not look if the last host died after they had been given.

**Fix.** Both exit 1 unless a host or the command itself has found the checkpoint. The status says when no host was left to look.

**Tests.** `without_a_live_host_the_command_itself_looks_at_the_store` has a new step. `a_look_at_the_store_that_the_hosts_do_not_live_to_make_is_not_taken_as_made` is new.

**Cost.** On a machine that cannot read the store, both commands fail for a run without live hosts, which includes one that has already stopped.
