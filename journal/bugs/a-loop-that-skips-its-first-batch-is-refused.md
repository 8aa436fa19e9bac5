# A loop that skips its first batch is refused

Ids: clip-f7 and 9c8-K74.

**How it showed.** A loop called `backward()` only if its loss was finite, and the first batch had a NaN. It was refused before step 1 with "no parameter has a gradient".

**Cause.** A warm-up pass without gradients is taken for a loop that never makes any. The warm-up tries another batch only if the first one raises.

**Fix.** A first pass without gradients is followed by one on another batch, as one that raises is. Only a second such pass is refused. A sharded model still needs a gradient from its first batch.

**Tests.** `test_a_loop_may_leave_out_the_backward_pass_of_its_first_batch` fails without the fix.
