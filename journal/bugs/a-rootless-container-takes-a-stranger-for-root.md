# A rootless container takes a stranger for root

Ids: security-a11.

**How it showed.** A launcher ran in a user namespace that shared a sticky public folder with its machine, as rootless containers under Slurm often do. Another user of the same Unix group had prepared
its `--dir`, and that user's `sitecustomize` ran as the job's owner. Outside the namespace the folder was refused.

**Cause.** The [fix of security-3](another-user-prepares-a-hosts-folder.md) took the owner of `/` or of the program for root. In a user namespace that is uid 65534, and so is every other user from outside.

**Fix.** That uid is never trusted as the owner of a folder, a link or a file. It still counts as root's for a parent of mode 0777, such as a volume, because the folder inside is checked and pinned.

**Tests.** `test_a_rootless_container_takes_no_other_user_for_root`.

**Cost.** In such a container, a `--dir` that is root's is refused, and so is a path through a folder of root's below `/tmp`. The launcher always names its `sitecustomize` by a descriptor there if a parent is root's.

**Attack.** The case above is now refused. Nobody but its author has attacked this fix.
