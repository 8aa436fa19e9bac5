# A changed hyperparameter is lost at a resume

Ids: 9c8-trainers-20. Found by the independent test of the connectors.

**How it showed.** `on_train_epoch_end` raised `self.hparams.penalty`. Nothing was refused, and after a resume the penalty began at 0 again.

**Cause.** `hparams` is a property of Lightning's, so the search for the script's variables never reached the dict. The state did not have it either.

**Fix.** The search also begins at `hparams`, and what a commit changes there is saved, as for a `config`. Hugging Face's `label_smoother` is watched like the model's attributes.

**Test.** `test_hparams_may_change_only_where_a_new_process_follows`.

**Cost.** None.
