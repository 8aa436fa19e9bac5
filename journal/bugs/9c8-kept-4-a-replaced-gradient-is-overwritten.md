# A gradient that a hook keeps and replaces is overwritten

Ids: 9c8-kept-4. Found by the independent test of the fixes for scripts.

**How it showed.** A hook logged `p.grad`, and then assigned a clipped one. Later steps changed the log's items, as they did the warm-up's. A hook that kept a view added about 150 ms to each step.

**Cause.** PyTorch holds one reference while a tensor is a `grad`, so the count stayed the same. The warm-up did not count. A view was looked for in the whole heap.

**Fix.** The count leaves that reference out, the warm-up counts too, and the search goes from the youngest generation on until all views are found.

**Tests.** `test_a_hook_may_keep_the_gradient_that_it_replaces`, and the test before it.

**Cost.** One more call for each gradient in an update with a hook.
