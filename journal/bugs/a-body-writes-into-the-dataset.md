# A body that writes into its batch changes the dataset

Ids: promise-e7, which is fixed for a source whose first batch shows that it keeps the memory, and open for the rest.

**How it showed.** A second reader of [promise-e2](late-clipping-commits-a-step.md) gave a run a batch function that returns a slice of one tensor, and a body that doubles its batch in place. That is right in plain PyTorch for one epoch.
The job exited 0 with other weights. It did so without any edit of the gradient too, so the bug is older than that fix, which only adds passes that are repeated. With a new tensor for each batch, or a stream, the weights were exact.

**Cause.** The first warm-up pass gets the first batch itself, and a pass that is repeated loads its batch again. Both take it that the source gives the same batch each time. That is tested only before the body has run.

**A first fix, undone.** It gave a body that wrote in its first pass a copy of each batch. A second reader showed that this dropped a write which plain PyTorch keeps for the next epoch, again with status 0. It also missed later writes, classes of the script's own, and streams.
No copy can be right over several epochs, since the changed data is state that a new host lacks. And nobody knows whether a function or a stream will give a sample again.

**Fix.** One rule: a body must not change what its source keeps. The probe loads the first batch twice, and notes the parts that have the same memory in both. It leaves out the run's state, and a buffer that the next loads overwrite.
In every pass those parts are compared with a copy, before the gradient is handed in and again before the next batch. A change is refused under `batch-writes`. So is another value in a container that the source keeps, as after `batch["x"] = batch["x"] / 255`.
Values decide, so `squeeze_`, a write that changes nothing, and a move to another device or type go on. Nothing is watched for a source that returns new tensors.

**Tests.** All ten cases of `test_a_body_that_changes_the_dataset_is_refused_before_that_commits` fail under the first fix. `test_a_body_may_change_a_batch_that_its_source_does_not_keep` and the two tests after it are the controls.
They replace the first fix's two tests, which demanded the copy, and its expected failure, which is the case `late`.
The second reader also checked the first fix's change to the original expected failure. That had accepted a refusal or inputs that were doubled once. Its replacement demanded the latter, but of step 1 only, and demanded an unchanged dataset, which plain PyTorch does not leave. So it was not as strict.

**Cost.** A script that writes into slices for only one epoch, or whose write does no harm when it is repeated, is refused too, and must `clone()` or skip the check. A stream of one epoch was right before. So was a buffer that is refilled with the same values for every batch.
A source that keeps its memory is asked for a few more batches in the warm-up. Each step copies up to a million elements of each kept part four times on a CPU, and twice on a GPU, where it waits for the device only after a write.

**Attack.** The new rule was attacked only by its author, on a CPU. The tests have what was tried in one process. With real processes, one of two groups began to write in step 6. The run halted after step 5, and a resume with a `clone()` ended with the weights of plain PyTorch, bit for bit.

**What is open.** `test_a_write_into_a_slice_is_refused_if_the_first_batch_was_a_copy` is expected to fail. Only a second load tells a slice from a copy, so to close this every batch that a body writes into would be loaded twice, and a stream cannot do that.
A write that PyTorch does not count is missed if it lies outside the sample of a large part, or begins on a GPU after the warm-up. To see those, each step would read whole tables and wait for the device.
