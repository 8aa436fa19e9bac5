# A run with start hooks needs the checkpoint that it began from

Id: 9c8-repeats-5. The independent test of the trainers' fixes found it. The fix that lends the weights of `--weights-only` had caused it.

**How it showed.** `on_train_start` noted the first loss, and `training_step` divided by it. After a stop the earlier store was deleted, as the manual allows. The resumed run halted, since its gradient differed from the one before the stop.

**Cause.** Without that checkpoint, the hook saw the script's own weights, so processes of one run noted different values.

**Fix.** The main process keeps a copy of the lent weights in the run's folder inside the trainer's. A later process reads it if the checkpoint is gone.

**Test.** The end of `test_start_hooks_see_the_weights_from_the_store`.

**Cost.** One more file of the model's size, written once, in runs with `--weights-only` and such hooks.

**Left.** A sharded model has no copy, since it may be too large to write within the start's time. Nor does a process that names another folder find it.
