# A loop that skips its first batch is refused

Ids: clip-f7. It is open.

**How it showed.** A loop called `backward()` only if its loss was finite, and the first batch had a NaN. It was refused before step 1 with "no parameter has a gradient".

**Cause.** A warm-up pass without gradients is taken for a loop that never makes any. The warm-up tries another batch only if the first one raises.

**Fix.** None has been tried. The refusal comes before any commit, and the loop works if it always calls `backward()`.

**Tests.** `test_a_loop_may_leave_out_the_backward_pass_of_its_first_batch` is expected to fail.
