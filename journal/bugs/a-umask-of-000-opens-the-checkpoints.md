# A umask of 000 opens the checkpoints

Ids: sec-f5.

**How it showed.** With a store of mode 0755 and `spareline run` under a umask of 000, a second user changed the run's manifest. So they could have fed an export or `--from-store` their own weights.
docs/SECURITY.md only warned of it. The Slurm script was safe, since it sets `umask o-w`.

**Cause.** The run's folder let in whoever may enter the store, and the umask decides the modes below it.

**Fix.** Under a umask that lets everyone write, the run's folder is made closed to all who may not write to the store.

**Tests.** `test_a_umask_of_000_opens_no_checkpoint_to_strangers`.

**Cost.** Others cannot read such a run until its owner opens it. The umask that counts is that of the process that makes the folder, usually a coordinator.
If only the hosts or a later job have a umask of 000, a store that others may enter is still open to them.

**Attack.** Only by its author: the second user's write is now refused.
