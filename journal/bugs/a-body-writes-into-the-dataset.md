# A body that writes into its batch changes the dataset

Ids: promise-e7, batch-f3, batch-f4. *The rule below has since been replaced by [a private batch](../a-private-batch.md), which closes what it left open.*

**How it showed.** A second reader of [promise-e2](late-clipping-commits-a-step.md) gave a run a batch function that returns a slice of one tensor, and a body that doubles its batch in place. That is right in plain PyTorch for one epoch.
The job exited 0 with other weights. It did so without any edit of the gradient too, so the bug is older than that fix, which only adds passes that are repeated. With a new tensor for each batch, or a stream, the weights were exact.

**Cause.** The first warm-up pass gets the first batch itself, and a pass that is repeated loads its batch again. Both take it that the source gives the same batch each time. That is tested only before the body has run.

**A first fix, undone.** It gave a body that wrote in its first pass a copy of each batch. A second reader showed that this dropped a write which plain PyTorch keeps for the next epoch, again with status 0. It also missed later writes, classes of the script's own, and streams.
No copy can be right over several epochs, since the changed data is state that a new host lacks. And nobody knows whether a function or a stream will give a sample again.

**Fix.** One rule: a body must not change what its source keeps. The probe loads the first batch twice, and notes the parts that have the same memory in both. It leaves out the run's state, and a buffer that the next loads overwrite.
In every pass those parts are compared with a copy, before the gradient is handed in and again before the next batch. A change is refused under `batch-writes`. So is another value in a container that the source keeps, as after `batch["x"] = batch["x"] / 255`.
Values decide, so `squeeze_`, a write that changes nothing, and a move to another device or type go on. Nothing is watched for a source that returns new tensors.

**Tests.** All ten cases of the forerunner of `test_a_body_cannot_change_the_dataset` fail under the first fix. `test_a_body_may_change_a_batch_that_its_source_does_not_keep` and the two tests after it are the controls.
They replace the first fix's two tests, which demanded the copy, and its expected failure, which is the case `late`.
The second reader also checked the first fix's change to the original expected failure. That had accepted a refusal or inputs that were doubled once. Its replacement demanded the latter, but of step 1 only, and demanded an unchanged dataset, which plain PyTorch does not leave. So it was not as strict.

**Cost.** A script that writes into slices for only one epoch, or whose write does no harm when it is repeated, is refused too, and must `clone()` or skip the check. A stream of one epoch was right before. So was a buffer that is refilled with the same values for every batch.
A source that keeps its memory is asked for a few more batches in the warm-up. Each step copies up to a million elements of each kept part four times on a CPU, and twice on a GPU, where it waits for the device only after a write.
On one core of a busy machine that took 0.6 ms a step for two slices of 8 by 2,048 tokens, 13 ms for a slice of 32 images of 224 by 224, and 100 ms for a list of 16 images of 600 by 550.

**Attack.** The tests have what the new rule's author tried in one process, on a CPU. With real processes, one of two groups began to write in step 6. The run halted after step 5, and a resume with a `clone()` ended with the weights of plain PyTorch, bit for bit.

A second reader compared about 40 pairs of a source and a body with plain PyTorch. The sources were a list of ready-made batches, loaders with and without workers, a stream, a memmap, a constant batch and a static buffer.
A new key, `BatchEncoding.to`, a move or a cast of each entry, `view` and `requires_grad_` gave the same weights. Hugging Face and Lightning ran with a list of batches and a step that pops and replaces entries, and moves and pinned memory ran on the fake GPU.

- batch-f3: on a tensor object that the source keeps, `x.t_()`, `x.data = x * 2`, `x.unsqueeze_(0)` and `batch["x"] = batch["x"].unsqueeze(0)` ended with other weights and no error, since they write no element. Such an object is now compared as the next load would give it, and a part that the warm-up has reshaped must not be reshaped again. All cases of the forerunner of `test_a_change_that_writes_nothing_does_not_reach_a_kept_tensor` fail without that.
- batch-f4: a `view` of a kept part of over a million elements was refused, and so was `t_` of such a slice. Those two cases of `test_a_body_may_reshape_its_batch_if_each_pass_gets_the_same` fail without the fix. A write that changes nothing in such a part is still refused, because the sample cannot show that.
- The gradient of an input [was kept too](a-kept-batch-keeps-its-gradient.md).

`y[y == pad] = -100` on kept labels and `pop` from a kept dict stay refused. The mask leaves the same data when it is repeated, but a body that has read `y != pad` before it computes something else the second time, and windows of one array overlap. A second `pop` raises.
The reader also checked the tests that replace those of the first fix. They demand a refusal before the commit where those demanded a copy, and accept nothing else. The sources that keep nothing must still give exact inputs in all steps. They are as strict.

A third reader looked only for correct loops that the fixes of batch-f3 and batch-f4 harm, and found none. In one process they ran eleven bodies into a third epoch, with a kept dict and with a copy of it, and got the weights of plain PyTorch.
Among them were `view`, `flatten`, `squeeze`, `squeeze_`, `channels_last`, `share_memory_` and a cast through `.data`. Each batch also had an array, NaNs, and an empty and a sparse tensor. Parts of over a million elements were not run.

**What is open.** The forerunner of `test_no_write_reaches_a_large_slice` was expected to fail. Only a second load tells a slice from a copy, so to close this every batch that a body writes into would be loaded twice, and a stream cannot do that.
A write that PyTorch does not count is missed if it lies outside the sample of a large part, or begins on a GPU after the warm-up. To see those, each step would read whole tables and wait for the device. The forerunner of `test_no_write_reaches_a_large_slice` was expected to fail.
