# A body that writes into its batch changes the dataset

Ids: promise-e7, which is open.

**How it showed.** A second reader of [promise-e2](late-clipping-commits-a-step.md) gave a run a batch function that returns a slice of one tensor, and a body that doubles its batch in place. That is right in plain PyTorch for one epoch.
The job exited 0 with other weights. It did so without any edit of the gradient too, so the bug is older than that fix, which only adds passes that are repeated. With a new tensor for each batch, or a stream, the weights were exact.

**Cause.** The first warm-up pass gets the first batch itself, and a pass that is repeated loads its batch again. Both take it that the source gives the same batch each time. That is tested only before the body has run.

**Fix.** None has been tried yet. To copy every batch would cost all scripts time, and their pinned memory. To refuse a source whose batch has changed after the first pass would refuse writes that do no harm when they are repeated, such as the masking of labels.
What is left to try is to copy only the tensors whose memory the probe's two loads share.

**Tests.** `test_a_body_that_writes_into_a_slice_of_the_data_changes_it_once` is expected to fail.
