# Lightning's last checkpoint is an older one

Ids: trainers-d2, trainers-d3 and trainers-d4. They are neighbours of [DATA-10](a-kill-around-a-save-loses-the-best-model.md).

**How it showed.** With `save_last="link"`, training ended without an error and with a `last.ckpt` that led to an earlier step: after a kill in the last save (d2), and after a process woke that had paused just after a save (d3).
A script's own `CheckpointIO` wrote over `best.ckpt` in place, so a kill could tear it, and only the documents said so (d4).

**Cause.** `ModelCheckpoint` notes its latest file after the save, and so after the records were replaced. It makes its link itself, and not through the strategy.

**Fix.** The records name the file that is being saved as the latest, and the link is staged and renamed like a checkpoint. A writer of the script's own is refused before the first step if a `ModelCheckpoint` would use a name twice.
A subclass that only reads in its own way now has its checkpoints staged.

**Tests.** In `test_trainer_records.py`: `test_a_kill_in_the_last_save_leaves_no_older_last_checkpoint`, the test after it, `test_a_writer_that_could_tear_the_best_checkpoint_is_refused` and the test after that.

**Cost.** A link syncs the records twice. After a rewind an abandoned step's link is gone until the next validation. A script with its own writer must put the step into its names, and do without `save_last`.
The names that a hook passes to `trainer.save_checkpoint` are not checked.

**Attack.** A second reader ran real processes through a kill of the main one and a blackout: FSDP2 with distributed checkpoints and the link, and a writer of the script's own with the step in its names. Both ended with the last checkpoint, and the link led to it.
The first also kept the checkpoint of step 4, which was due for removal at about the time of the kill. A save and the removal of its predecessor are two changes of the records, and the kill fell between them (samples-e5).
The save's records now name the file that it replaces, and the next main process removes that, unless the callback is a subclass, which may want to keep it. `test_a_kill_at_any_moment_of_a_save` now also demands that no other checkpoint is left.
A second reader found that test only stricter, and ran it. By reading, a file is removed only if this run has saved it on the way to the present weights and no callback names it, so neither a rewind nor a name that is used again loses one.
By reading, that reader found that the link could not replace a `last.ckpt` that is a folder, as a sharded model's is before its monitored metric has a value (samples-d5). That is mended, and `test_a_link_replaces_the_folder_of_a_sharded_checkpoint` shows it.
Another reader attacked samples-d5 on plain folders. The moves were cut off after each rename and made again, twice, for a link over a folder, a folder over a link and a link over a link, and each ended rightly with the linked checkpoint untouched.
