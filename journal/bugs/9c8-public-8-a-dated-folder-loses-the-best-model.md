# A dated folder loses the best model

Ids: 9c8-public-8. Found by the independent test that restaged public bug reports.

**How it showed.** With the time in the output folder's name, one kill left Lightning's `best_model_path` naming no file.

**Cause.** Each process looked for the records in its own folder.

**Fix.** The first main process notes its folder in the run's store, under `trainer-notes`. A process of the same command that finds no records in its own folder goes on in that one. Hugging Face's `output_dir` follows too.

**Rejected.** A fact that all hosts must share would refuse every script under Hydra, and strand a run whose folder has moved.

**Left.** If the store is a bucket, or there is none, the note lies beside the machine's hosts, and other machines do not see it.

**Test.** `test_a_process_with_another_folder_goes_on_in_the_first`.

**Cost.** A resume whose new folder comes only from the environment goes on in the first one, with a warning.
