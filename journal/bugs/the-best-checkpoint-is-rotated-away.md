# The best checkpoint is rotated away

Ids: 9c8-trainers-2. Found by the independent test of the trainers.

**How it showed.** With saves by steps and evaluations by epochs, `save_total_limit` deleted the best checkpoint.

**Cause.** Such a step is saved before it is evaluated. transformers finds it at the next save, beside the new checkpoint, which here lies in a scratch folder.

**Fix.** Before each save, the best step's checkpoint is looked for in the real folder.

**Tests.** `test_the_best_checkpoint_stays_if_it_was_saved_before_its_evaluation`, in `test_trainer_files.py`.

**Cost.** None.
