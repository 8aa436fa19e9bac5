# A dated folder loses the best model

Ids: 9c8-public-8. Found by the independent test that restaged public bug reports.

**How it showed.** With the time in the output folder's name, one kill left Lightning's `best_model_path` naming no file.

**Cause.** Each process looked for the records in its own folder.

**Fix.** The first main process notes its folder in the run's store, under `trainer-notes`. A process of the same command that finds no records in its own folder goes on in that one. Hugging Face's `output_dir` follows too.

**Rejected.** A fact that all hosts must share would refuse every script under Hydra, and strand a run whose folder has moved.

At first only a store on a file system got the note, so with a bucket another machine still lost the best model. A bucket now gets it too, through the store's own client. A write that fails is tried again once a minute.

**Left.** Without a store, the note lies beside the machine's hosts, and other machines do not see it. Nor does a process that becomes the main one while the store is down.

**Test.** `test_a_process_with_another_folder_goes_on_in_the_first`, and `test_another_machine_learns_the_first_folder_from_a_bucket`.

**Cost.** A resume whose new folder comes only from the environment goes on in the first one, with a warning. A process without records in its own folder waits up to 5 s for a bucket that is down.
