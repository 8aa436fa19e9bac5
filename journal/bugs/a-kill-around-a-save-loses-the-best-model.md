# A kill around a save loses the best model

Ids: DATA-10.

**How it showed.** After a kill in `on_save`, the best checkpoint was one that had been deleted, and Hugging Face exited 0 with the last weights. A Lightning process that woke
from a pause wrote step 20 over the `best.ckpt` of step 30.

**Cause.** The records were written after the trainer had deleted the older checkpoint. A process asked whether it was still the main one only before it began to write.

**Fix.** The trainer's files change only by a replacement of the records, which list the renames. The next owner repeats those. New records are renamed out of a folder
that the next owner takes away, so the file system itself fences a process that wakes. `integrations/records.py` has the details.

**Tests.** `test_a_kill_at_any_moment_of_a_save` resumes from a copy of the folder after each rename and removal. `test_a_process_that_wakes_in_a_save_changes_nothing`, and the cases
`hf-kill-leaves-a-deleted-best`, `lightning-kill-leaves-a-deleted-best` and `lightning-zombie-overwrites-the-best`.

**Cost.** A save or a removal syncs the records once or twice more. `AsyncCheckpointIO` writes in the foreground during training. A checkpoint that goes to a URL or through a
script's own `CheckpointIO` cannot be renamed, so for it the owner is checked only before the write.

**Attack.** The same runs as for [the rewinds](a-trainers-records-ignore-a-rewind.md) held, and left no scratch folder under FSDP2. The tests fail with the earlier code.
A file system other than a local one was not tried.
