# A body that writes into its batch changes the dataset

Ids: promise-e7, which is fixed for a body whose first pass writes, and open for the rest.

**How it showed.** A second reader of [promise-e2](late-clipping-commits-a-step.md) gave a run a batch function that returns a slice of one tensor, and a body that doubles its batch in place. That is right in plain PyTorch for one epoch.
The job exited 0 with other weights. It did so without any edit of the gradient too, so the bug is older than that fix, which only adds passes that are repeated. With a new tensor for each batch, or a stream, the weights were exact.

**Cause.** The first warm-up pass gets the first batch itself, and a pass that is repeated loads its batch again. Both take it that the source gives the same batch each time. That is tested only before the body has run.

**Fix.** If the probe's two loads of one batch share memory, the first pass gets a copy, with the same strides, alignment, pinning, containers and overlaps. If that pass writes into the copy, by its checksum or its version counter, every later load is copied. Otherwise none is.
A tensor that another batch has too, such as a table or a buffer of the model, is never copied, nor is a slice of the run's state, or one that requires a gradient.
That leaves a body that begins to write later, those tensors, and containers other than tuples, lists, dicts, namespaces and dataclasses without slots. To copy for all bodies would cost scripts that never write.

**Tests.** `test_a_body_that_writes_into_a_slice_of_the_data_changes_it_once` and `test_only_the_batches_of_a_body_that_writes_are_copied`. `test_a_body_that_begins_to_write_into_a_slice_later_leaves_the_data` is expected to fail.

**Cost.** A source that keeps its batches' memory is asked for a few more batches in the warm-up. A body that writes pays one copy for each batch. That spans from a slice's first element to its last, which for `data[:, i:j]` is nearly the whole dataset.

**Attack.** Only by its author, on a CPU: overlapping windows, strides, arrays, a table, a parameter and a buffer that the function refills. A first version lost the writes into a slice of a model's buffer, which `test_a_write_into_a_slice_of_a_buffer_lasts` now covers. Pinned memory and GPUs were not run.
