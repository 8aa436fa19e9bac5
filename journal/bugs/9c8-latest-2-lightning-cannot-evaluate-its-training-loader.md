# Lightning cannot evaluate its training loader

Id: 9c8-latest-2. Found by the independent test of the last fixes. [The fix for hooks](9c8-everyday-3-a-hook-finds-the-loader-empty.md) had missed it.

**How it showed.** `trainer.validate(model, trainer.train_dataloader)` raised an `AttributeError`. For a stream it returned no results.

**Cause.** The loader's stand-in had no `batch_sampler`, and is empty for all of Lightning's loops.

**Fix.** It has one, and every loop but that of training gets the script's own loader.

**Test.** `test_the_trainers_training_loader_can_be_evaluated`.
