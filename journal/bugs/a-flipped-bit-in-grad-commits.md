# A flipped bit in `grad` commits

Ids: 9c8-K15. Found by the audit of the known issues, and shown by the independent test of the record.

**How it showed.** A sign bit of one worker's `grad` was flipped from outside, between `backward()` and `run.step`. The step applied 0 for a gradient of 3.

**Cause.** [For speed](../what-the-checks-cost.md), only gradients that the script had read were marked.

**Fix.** Every gradient gets a checksum of its bits whenever autograd has added to it, and is compared with that at `run.step`. A difference repeats the pass. The explanation of late changes by the early hashes, and its file on the host, are gone.

**Tests.** `test_a_bit_that_flips_in_an_unread_gradient_is_undone`. It replaces the test that no unread gradient is read. A flip after the bucket has left now costs a pass and not a restart, so that test has lost its first half.

**Cost.** One read of the gradient for each micro-batch, and one more. On one core of a busy machine, a checksum of 256 MiB took 37 ms, as its norm did. Marking and comparing 1,134 tensors of 32 KiB took 130 ms. No GPU was measured.

**What failed.** To bring back the former norms would not have done: a flipped sign keeps the norm, and rounding hides the lowest bits.

**What stays.** A flip between two micro-batches, in a gradient that the script does not hold, is like one inside the backward pass.
