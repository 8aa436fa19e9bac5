# A gradient that a hook keeps is overwritten

Ids: 9c8-K32. Found by the audit of the known issues.

**How it showed.** An optimizer's hook appended `p.grad` to a list for a log. Later steps changed its items.

**Cause.** In an update `grad` is a view of the exchange's buffer, and only the tensors of the state were moved out of that.

**Fix.** The gradients are cut from a storage object of their own, whose users are counted. One that has gained a reference gets new memory after the update. If there is a new view, the heap is searched for it. To lend copies from then on would give hosts gradients of different alignment.

**Tests.** `test_a_gradient_that_a_hook_keeps_for_a_log_stays_as_it_was`.

**Cost.** An update with a hook reads each gradient's counts. One that keeps a view outside the state searches the heap each time, which `clone` avoids.

**Arrays.** A NumPy array cannot be given other memory, and its views cannot be found. So the first `numpy()` of a gradient in an update moves all gradients out beforehand, with their views, and a write through any of them still counts. That costs such an update one copy of the gradient. The test is `test_a_gradients_array_shares_its_memory_and_outlasts_the_step`.
To swap the whole storage was simpler, but an array of one bias would have kept a whole gradient alive.

**What stays.** A pointer that an extension or DLPack keeps.
