# The checker takes rot for a removal

Ids: seeds-f1. This was the simulator's mistake, and not the product's.

**How it showed.** In seed 61023742 at 1ac56f74, the checker said that a checkpoint was listed but gone after `accept-loss`.

**Cause.** After an accepted loss, a checkpoint is labelled until hosts have seen its files, because the lost commits may have removed them. Hosts had seen these, and the last copy of one shard was only then found to have rotted.
`check_listed_after_loss` looked at the disks at the end of the run, and could not tell that from a removal.

**Fix.** The checker notes when each shard was last found damaged. It excuses a shard only if that was after the leader that logged the loss had taken office. A shard that was removed, or found damaged before then, is a breach as it was.

**Tests.** `only_a_shard_that_rots_after_a_loss_may_be_listed_and_gone` has those three cases. The seed fails at that commit, and passes there with only this change.

**Attack.** A second reader read the change and accepts it. A shard is excused only if a disk still listed it after that leader had taken office, so the lost commits had not removed its last file, which is all that the check is about.
The store's half of the check is unchanged, and the removal of a sound copy is judged by `check_removals`, as before.
