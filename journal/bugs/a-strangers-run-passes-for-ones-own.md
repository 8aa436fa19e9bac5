# A stranger's run passes for one's own

Ids: sec-e13, sec-e14, sec-e15.

**How it showed.** A stranger left a run named `gpt` in a store of mode 1777. The owner's first job was refused, with the hint to start `--from-store` from that very run. `checkpoint export --run gpt` wrote the stranger's weights (sec-e13).
Since sec-e9 a run's folder in such a store is closed, so after one user's run no other user could begin one there, or list or export their own. A stranger's link to itself, or a name that is not UTF-8, failed the listing too (sec-e14).
An owner moved a run from a private store to such a store, and copied the contents, as the refusal says. The run's folder had mode 0755, and a stranger read the shards (sec-e15).

**Cause.** Every search of a store took all that is in it for the work of trusted users. And a run in a private store was closed only by the folder above it.

**Fix.** In a store that all users share, a search passes over what is not this user's, unless a flag gives that run's id. A run's folder in a private store gets mode 0700, and the two hints that say to copy a store name `umask 077`.

**Tests.** `test_a_strangers_run_in_a_store_that_all_shared_is_not_taken_for_ones_own`, `test_a_closed_run_of_another_user_keeps_nobody_from_a_store_inside_a_public_one`, `a_run_of_a_private_store_is_private_wherever_it_is_copied`.

**Cost.** A colleague, or root, must give the id of a run in a store of mode 1777. The command names the runs that it has passed over. Whoever opens a private store to colleagues must open the run's folder too.
The folder of a run that has begun already keeps its mode.

**Attack.** First by its author, with the real script, stand-ins for Slurm's commands, and two users who are not root. All three cases showed before the fix, and none after it.
By reading, if the run's own folder is removed from such a store, a stranger can take its name. They get no shard, and a restore takes none of theirs, because the log has the checksums. But they can stop the run with a false record, and a command that is given that id reads what they have put there.

A second reader ran that case, and **broke the fix** with it: [the stranger also had the owner's files deleted](a-stranger-takes-the-name-of-a-removed-run.md). An id no longer selects a stranger's run.
The search itself held: two users who are not root each trained a run named `gpt` in one store of mode 1777, and each exported their own. sec-e15 was only read, and no way around it was found.
`list` names what it passes over on stderr only, and exits 0, because a stranger could otherwise fail it at will.
