# A hook finds the training loader empty

Ids: 9c8-everyday-3. Found by the independent test of everyday scripts.

**How it showed.** `update_bn(trainer.train_dataloader, model)` reset the batch norms and computed nothing, and the job succeeded. A Hugging Face callback got no batch from its `train_dataloader`.

**Cause.** The loader's stand-in was empty, so that Lightning's own loop would read nothing. It was so for the script too.

**Fix.** It is empty only for Lightning. Any other caller gets one rank's share, which matches `len(loader)`. A stream is read from a copy.

**Tests.** `test_a_hook_reads_one_ranks_share_of_the_training_data`, `test_lightning_itself_reads_no_training_batch`.

**Cost.** None.
