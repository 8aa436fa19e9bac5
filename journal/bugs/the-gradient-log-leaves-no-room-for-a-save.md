# The gradient log leaves no room for a save

**How it showed.** Two groups of eight ranks each had one machine, whose disk had room for four checkpoints. After step 11 no disk took the gradient, every save failed for want of space, and the run stood still for good.
It did so too with an eighth of that room as a disk for each worker.

**Cause.** Each worker left room for its own shards only, although eight shared the disk. And once a save had taken part of its room, a worker concluded that no save could fit anyway, and let gradients take the rest.

**Fix.** A worker counts the run's other workers on its disk, and leaves room for them all. It takes no further gradient while a third checkpoint is on the disk. If a save still finds the disks full while a step waits for it,
the disks give up the older checkpoints that the store has, and the shards of failed saves.

**What failed.** Counting the neighbours was not enough: both layouts still stalled, after steps 11 and 13. With a disk for each worker, giving up the older checkpoint was not enough either. One chunk was twice as large as the other, so the save failed,
and its retries cut the state otherwise and filled the room again. A worker that has gradients therefore leaves room for one and a half of its shares.
To multiply by the launcher's number of workers would be wrong for a machine with a disk for each.

**Tests.** `hosts_on_one_disk_leave_room_for_the_next_checkpoint_of_them_all`, `a_save_that_is_under_way_keeps_its_room` and `full_disks_that_hold_up_a_step_give_up_an_older_checkpoint_that_the_store_has`.

**Cost.** A run that is this short of space may have only its newest checkpoint on the disks. The simulator's checker now allows that while a step lacks a disk.

**What stays.** Workers whose folders do not lie side by side do not know of each other. Without a store, nothing is given up, so full disks wait for an operator.
