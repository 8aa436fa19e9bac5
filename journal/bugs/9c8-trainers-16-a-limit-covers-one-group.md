# `limit_val_batches` covers one group

Ids: 9c8-trainers-16. Found by the independent test of the connectors.

**How it showed.** With `limit_val_batches=3`, two groups validated 12 samples where DDP validates 24.

**Cause.** Each group has the whole loader, and the limit was not scaled.

**Fix.** A number of validation or test batches is multiplied by the number of groups, if DDP would have split that loader.

**Test.** `test_a_limit_of_batches_counts_for_each_group`.

**Cost.** Such a validation has as many batches as under DDP, so a resumed run ranks its checkpoints on more samples than before.
