# A continued run saves untrained weights

Ids: 9c8-files-2, 9c8-files-5. Found by the independent test of the trainers' files.

**How it showed.** A run `--from-store` saved its initial weights over the best model. Under Lightning its start hooks saw another `version_N` than the later hooks.

**Cause.** A continued run's log is at step 0, so a process without the stored weights and records was elected.

**Fix.** Nobody is elected if the model has had updates. The first main process repeats the start hooks, as after a resume.

**Tests.** `test_nobody_is_main_before_a_continued_run_trains`, in `test_trainer_files.py`.

**Cost.** What the start hooks of a continued run save through the trainer is not written.
