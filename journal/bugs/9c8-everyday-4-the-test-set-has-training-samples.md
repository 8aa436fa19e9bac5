# Lightning's test set has training samples

Ids: 9c8-everyday-4. Found by the independent test of everyday scripts.

**How it showed.** A data module called `random_split` in `setup`. `trainer.validate()` after `fit` gave half the loss of the last validation, and 6 of 8 test samples had been trained on.

**Cause.** Lightning's distributed strategies reset the seed of `seed_everything` before each stage's `setup`. Spareline's did not.

**Fix.** Each later stage begins with the generators as they were at the start of `fit`, unless the script has chosen another seed since.

To reset the seed in `fit` too would be closer to DDP. But a run that exists would then resume with another split, and so would a run from its store.

**Test.** `test_every_stage_draws_the_split_that_was_trained_on`.

**Cost.** None.

**What is left.** A separate job that tests under DDP draws another split, if the script draws numbers between `seed_everything` and `fit`. So does a `validate` before `fit`, which sees only the initial weights.
