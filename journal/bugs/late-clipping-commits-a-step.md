# Clipping that begins at a later step commits that step

Ids: promise-e2, which is open.

**How it showed.** In seed 4003 of the promise check's family `mistakes`, the loop called `clip_grad_norm_` from step 24 on. The run halted with the right message, but step 24 had committed
with each group's gradient clipped by itself. A resume with the corrected script replayed that step from its stored sum, so the final weights were not those of plain PyTorch. If the step is the last, nothing is refused and the job exits 0.

**Cause.** A new kind of edit is tested before the next pass, because the test runs the loop's body several times, and a linear edit is allowed. By then the gradient has been handed in.

**Fix.** There is none yet, and none has been tried. `run.step` could see new writes to a gradient from autograd's counters, without waiting for the device, and drop the pass until the test has run.
But some buckets have left during the backward pass, so the round would have to be redone without blame for the group, and the ranks of a sharded model would have to agree in each step.
Edits through `.data` are seen only by reading one gradient in each step, and would still commit. Until then, rewind to a checkpoint before that step.

**Tests.** `test_clipping_that_begins_at_a_later_step_is_refused_before_that_step` is expected to fail, both for the last step and for an earlier one.
The family `mistakes` shows it as a breach of B3 in the seeds that draw late clipping or noise.
