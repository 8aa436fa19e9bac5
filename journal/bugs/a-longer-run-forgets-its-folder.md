# A longer run forgets its folder

Ids: 9c8-files-7. Found by the independent test of the trainers' files.

**How it showed.** A `setup` hook set a `ModelCheckpoint`'s `dirpath`. Resumed with more epochs, the run wrote to `lightning_logs` and forgot its best checkpoint.

**Cause.** The names were noted before `setup`, so the folder passed for one that Lightning had chosen.

**Fix.** After the start hooks, a folder other than Lightning's default counts as named.

**Tests.** `test_a_new_command_keeps_the_folder_that_setup_names`, in `test_trainer_files.py`.

**Cost.** None is known.
