# A continued run deletes the first run's checkpoints

Ids: 9c8-trainers-7. Found by the independent test of the trainers.

**How it showed.** A Lightning run `--from-store` ignored its own `dirpath`, and replaced the first run's checkpoints.

**Cause.** The records imposed their folders and logger versions on whoever read them.

**Fix.** They do so only within one run, one command and one `default_root_dir`. Any other reader keeps the names that its script gives, and neither ranks nor removes another folder's files. Always taking the script's name would split a run whose `dirpath` has the time in it.

**Tests.** `test_a_run_that_goes_on_in_another_folder_leaves_the_first`, in `test_trainer_files.py`.

**Cost.** A resume whose new folder comes only from the environment or an imported module goes on in the first folder.
