# A umask of 000 opens the checkpoints

Ids: sec-f5, sec-f9, sec-f10.

**How it showed.** With a store of mode 0755 and `spareline run` under a umask of 000, a second user changed the run's manifest. So they could have fed an export or `--from-store` their own weights.
docs/SECURITY.md only warned of it. The Slurm script was safe, since it sets `umask o-w`.
The first fix looked only at the umask of the process that made the run's folder. If only the hosts or a later job had a umask of 000, a second user could still write to the checkpoint (sec-f9).
And in a team's store of mode 0775, without the setgid bit, it let in the owner's primary group, which on some machines has every user (sec-f10).

**Cause.** The run's folder let in whoever may enter the store, and the umask decides the modes below it.

**Fix.** Under a umask that lets everyone write, the run's folder is made closed to all who may not write to the store. Its group counts as the store's writers only if it is the store's group, or if others cannot enter the store.
Every process with such a umask closes the run's folder again before it writes a record, a shard or a manifest. It closes the step's folder too, where a reader may be already. No umask is changed.
If it may not close the run's folder, and a new file there is indeed open to all, the write fails with cause and remedy.

**Tests.** `test_a_umask_of_000_opens_no_checkpoint_to_strangers`, `test_whoever_writes_under_a_umask_of_000_closes_the_runs_folder`, `test_a_umask_of_000_lets_in_no_group_but_the_stores`,
`test_a_umask_of_000_writes_nothing_to_a_colleagues_run_that_all_may_enter`.

**Cost.** Those who may only read the store cannot read such a run until its owner opens it, and the next write closes it again.
Whoever resumes a colleague's run under a umask of 000, in a store that all may enter, saves nothing there until the umask or the folder's mode is changed.

**Attack.** A second reader attacked the first fix with three users who are not root, and simulated hosts. **That attack succeeded:** it confirmed sec-f9, which was known, and found sec-f10.
The fix of those two is the second reader's, and nobody else has attacked it. After it the stranger could write to nothing in any of these cases: a later job, the hosts alone, a shared primary group,
a team's store of mode 2775, and a colleague who resumes a run. The team could still list the run, the refusal's `chmod` worked as a remedy, and a umask of 022 left the modes as they were.
A reader who is already inside a step's folder, ACLs and file systems without modes were only considered.
