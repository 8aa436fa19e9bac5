# A umask of 000 opens the checkpoints

Ids: sec-f5, sec-f9, sec-f10, sec-f11, sec-f12.

**How it showed.** With a store of mode 0755 and `spareline run` under a umask of 000, a second user changed the run's manifest. So they could have fed an export or `--from-store` their own weights.
docs/SECURITY.md only warned of it. The Slurm script set `umask o-w`, which left `env`, `logs` and the checkpoints writable to the primary group (sec-f11).
The first fix looked only at the umask of the process that made the run's folder. If only the hosts or a later job had a umask of 000, a second user could still write to the checkpoint (sec-f9).
And in a team's store of mode 0775, without the setgid bit, it let in the owner's primary group, which on some machines has every user (sec-f10).

**Cause.** The run's folder let in whoever may enter the store, and the umask decides the modes below it.

**Fix.** Under a umask that lets everyone write, the run's folder is made closed to all who may not write to the store. Its group counts as the store's writers only if it is the store's group, or if others cannot enter the store.
Every process with such a umask closes the run's folder again before it writes a record, a shard or a manifest. It closes the step's folder too, where a reader may be already. No umask is changed.
If it may not close the run's folder, and a new file there is indeed open to all, the write fails with cause and remedy. A closed store does not spare that check for a run to which it only has a link (sec-f12).
The Slurm script turns a umask that lets everyone write into one that lets no group write either.

**Tests.** `test_a_umask_of_000_opens_no_checkpoint_to_strangers`, `test_whoever_writes_under_a_umask_of_000_closes_the_runs_folder`, `test_a_umask_of_000_lets_in_no_group_but_the_stores`,
`test_a_umask_of_000_writes_nothing_to_a_colleagues_run_that_all_may_enter`, `test_a_umask_of_000_writes_nothing_through_a_link_to_such_a_run`, `test_a_job_under_a_umask_of_000_lets_no_group_write`.

**Cost.** Those who may only read the store cannot read such a run until its owner opens it, and the next write closes it again.
Whoever resumes a colleague's run under a umask of 000, in a store that all may enter, saves nothing there until the umask or the folder's mode is changed.
A team whose members write to each other's Slurm jobs must submit under a umask of 002, not 000.

**Attack.** A second reader attacked the first fix with three users who are not root, and simulated hosts. **That attack succeeded:** it confirmed sec-f9, which was known, and found sec-f10.
The fix of those two is the second reader's. After it the stranger could write to nothing in any of these cases: a later job, the hosts alone, a shared primary group,
a team's store of mode 2775, and a colleague who resumes a run. The team could still list the run, the refusal's `chmod` worked as a remedy, and a umask of 022 left the modes as they were.
A reader who is already inside a step's folder, ACLs and file systems without modes were only considered.

A third reader attacked that fix as a user who is not root, with simulated hosts. **That attack found two holes, and both need the owner to have a umask of 000.**
Under the Slurm script, a user with the owner's primary group could write to `env`, which operators run, and to the checkpoints (sec-f11).
And a colleague's run behind a link in a closed store was written to unchecked (sec-f12). No stranger was seen to get in there, but a step's folder is open until its manifest is written.
Both are fixed, and only their author has tried those fixes. A user outside the owner's groups could write to nothing under the Slurm script, or in a run's own folder under `spareline run`, not even from inside the run's or a step's folder.
These ran cleanly under a umask of 000: twelve hosts with a checkpoint and a sweep at every step, an S3 store, and a new run for which every `chmod` failed.
An owner who opens such a run with `chmod -R o+rX` makes its files writable to all, since they have mode 0666. docs/SECURITY.md now says how to open it.
These were only read: a default ACL that lets others write is obeyed, and on a kernel that does not show the umask in `/proc`, as before Linux 4.7, no folder is closed.

A fourth reader ran the Slurm script under a umask of 000 beside a user with the owner's primary group, who could write to nothing. So that attack on sec-f11 failed. The fix of sec-f12 was only read.
They also judged the files of mode 0666, and **that is no bug**. It is the mode that the owner's umask asks for, and that `torch.save` would give. The second user could reach no such file
until the owner had run `chmod -R` to open the closed folder. They could then write to the manifest, and after the documented `chmod -R go-w` only read it. The Slurm script makes no such files.
