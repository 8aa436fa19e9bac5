# The store after an accepted loss

2027-01-01

**Problem.** `accept-loss` gives up the end of the log, and the run uses those step numbers again. The store still had checkpoints under
them. A stop at such a step could not save, `export --step` handed out the lost weights, and the command exited 0 before the store knew.

**Which checkpoints are lost.** The record marked those from the log's end on. While writing the checker's demand we saw that this is not
enough: a run can go on from old disks before anyone notices, and the other log's checkpoints then lie below its end. The record now lists the
checkpoints that the kept log knows, and every other earlier one is given up. That also marks one whose weights happen to be right, which is the safe error.

| To free the step's name | Verdict |
|---|---|
| Overwrite the lost checkpoint | No code, but it may be pinned in the lost log, and an operator may want it afterwards. |
| Move its folder | S3 has no rename. A copy takes minutes at 6 TB, and fails for an object of over 5 GB. |
| Put the term into every folder's name | It changes the layout that users' programs read, for a rare case. |
| **Rename only its manifest** | Chosen. Shards are named by their checksums, so both sets fit into one folder, and retention spares the old one. |
