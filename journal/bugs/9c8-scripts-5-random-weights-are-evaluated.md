# `--weights-only` evaluates and saves random weights

Id: 9c8-scripts-5. Found by the independent test of users' scripts.

**How it showed.** With `eval_on_start`, the history had the untrained model's loss for step 0, and a callback saved that model.

**Cause.** A host loads the earlier run's weights only after it has joined, and the trainer evaluates before that.

**Fix.** The status names the run's origin. For an evaluation before training, Hugging Face's model borrows those weights, and then gets its own back. So does either trainer's model for the script's start hooks, and Lightning's for `validate`, `test` and `predict` before `fit`. The modes and attributes that hooks set stay. That undoes a hook's change of the weights, so a run that has trained without this goes on without it.

**Rejected.** To keep them would hide the script's copies of the model, which the run finds by their equal values. To put the evaluation off until step 1 would leave the warm-up without what its hooks set.

**Left.** Lightning's `setup` and first `on_train_epoch_start`, hooks of a model that lacks some of the checkpoint's tensors until they have run, and a sharded model's `evaluate()` before `train()` still see the script's weights. So does a late worker once the earlier checkpoint is gone.

**Test.** `test_an_evaluation_before_training_has_the_weights_from_the_store`, and `test_start_hooks_see_the_weights_from_the_store`.

**Cost.** Each such evaluation, and each start of a process with such hooks, reads the checkpoint, and writes the model to the host's disk.
