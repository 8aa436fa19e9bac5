# A hook changes the dataset in vain

Ids: DATA-15.

**How it showed.** A curriculum in `on_train_epoch_start` ended with status 0 and the weight 30, where plain Lightning got 60.

**Cause.** The loader's workers are forked once, and batches are loaded ahead. The trainers' optimizer, accumulation, clipping and length are read once too, and
Spareline's loop takes the place of some methods that a Hugging Face subclass may override.

**Fix.** `integrations/inputs.py` compares the values that loading can read, and those settings, across all code that loads no training batch. A change is refused by name before the
next commit. To honour it, a check, a replay and a new host would all have to load a batch as the hooks of its own step had left the dataset. Overrides that would not be called are refused at the start.
A stop that Hugging Face's `on_epoch_begin` asks for is honoured.

**Tests.** `python/tests/test_trainer_inputs.py`, and the case `lightning-dataset-hook-has-no-effect`.

**Cost.** Up to 512 values are read about ten times in a step. The refusal comes when the hook first makes its change, which may be at the second epoch. A hook that loads a sample from a dataset that counts its loads needs `host_local`.

**Attack.** A `DataCollatorForSeq2Seq` with `model=` was refused at the first save, which writes into the model's `config`. So was a function that reads that `config`. Of a model, only what the script's loading names is now compared.
A changed accumulation was refused as a skipped batch, and is now named. A tokenizer that a callback uses, `set_transform`, and a data module that reads `hparams` or `trainer.training` are accepted.
One that reads `trainer.current_epoch` is refused. The tests of refusals fail with the earlier code.
