# A kill around a save loses the best model

Ids: DATA-10.

**How it showed.** After a kill in `on_save`, the best checkpoint was one that had been deleted, and Hugging Face exited 0 with the last weights. A Lightning process that woke
from a pause wrote step 20 over the `best.ckpt` of step 30.

**Cause.** The records were written after the trainer had deleted the older checkpoint. A process asked whether it was still the main one only before it began to write.

**Fix.** The trainer's files change only by a replacement of the records, which list the renames. The next owner repeats those. New records are renamed out of a folder
that the next owner takes away, so the file system itself fences a process that wakes. `integrations/records.py` has the details.

**Tests.** `test_a_kill_at_any_moment_of_a_save` resumes from a copy of the folder after each rename and removal. `test_a_process_that_wakes_in_a_save_changes_nothing`, and the cases
`hf-kill-leaves-a-deleted-best`, `lightning-kill-leaves-a-deleted-best` and `lightning-zombie-overwrites-the-best`.

**Cost.** A save or a removal syncs the records once or twice more. `AsyncCheckpointIO` writes in the foreground during training. A checkpoint at a URL is copied once inside its store.
One that goes through a script's own `CheckpointIO` is checked only before the write. So it is refused if a `ModelCheckpoint` would use a name twice. Nothing better is possible: that interface has no rename and no conditional write, the class may put the bytes anywhere, and a process can pause after any check of ours.

**Attack.** The same runs as for [the rewinds](a-trainers-records-ignore-a-rewind.md) held, and left no scratch folder under FSDP2. The tests fail with the earlier code.
A file system other than a local one was not tried.

A later attack found two holes, and mended them.

- A process that woke in the last step took the records away, since its claim was no older. If its successor was just making up for that step, the last checkpoint was lost. The process that goes on after the loop now takes them back and saves again, up to four times, and otherwise fails
  (`test_a_process_that_wakes_in_the_last_step_does_not_cost_its_save`).
- A save to a URL was written in place. It is now staged and moved like any other (`test_a_process_that_wakes_in_a_save_to_a_url_changes_nothing`). That has run only on fsspec's store in memory.
  A store that copies a large object in parts could still complete the copy of a process that pauses before its last request.

A third reader saved to `memory://` and `local://` with one name, with many and into a subfolder, and found the best two checkpoints and no staged file.

A fourth read those two repairs, and found that [`last.ckpt` could be an older model](the-last-checkpoint-is-an-older-one.md).
