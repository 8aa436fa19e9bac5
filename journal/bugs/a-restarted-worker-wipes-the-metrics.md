# A restarted worker wipes the metrics

Ids: 9c8-trainers-3. Found by the independent test of the trainers.

**How it showed.** With `validate` before `fit`, one kill removed all rows of `metrics.csv`. Each later main process then raised on the malformed file, and the run halted.

**Cause.** Outside `fit` every process was rank 0, and a `CSVLogger` deletes the file that it finds.

**Fix.** From the strategy's construction on, the loggers follow [the election before the first step](rank-zeros-work-in-a-start-hook-is-dropped.md). A new main process also bears rows that are wider than the header.

**Tests.** `test_start_hooks_write_once_and_a_new_process_keeps_the_metrics`, in `test_trainer_files.py`.

**Cost.** A logger that the script uses before it builds the strategy still writes in every process.
