# A spare overwrites the saved model

Ids: 9c8-trainers-6. Found by the independent test of the trainers.

**How it showed.** With `finally: trainer.save_model()`, all processes wrote the same file, and it could end with a spare's weights.

**Cause.** `args.should_save` was true in rank 0 of every group and in every spare.

**Fix.** In `train` and `save_model`, `should_save` follows the election. After a stop the latest owner of the records saves. Asking `run.is_main` there failed, since a stop names no main group, and so nobody saved. After any other exception nobody does, since the run may go on without that process. What `save_model` writes is synced.

**Tests.** `test_a_process_that_has_left_the_run_saves_no_model` and `test_one_process_saves_the_model_after_a_stop`, in `test_trainer_files.py`.

**Cost.** A save in an `except` block only logs a warning. `save_model` still writes in place, so a kill can tear its files, as under DDP.
