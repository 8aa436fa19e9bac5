# A wrapped optimizer's count is not saved

Ids: 9c8-step-15. Found by the independent test of the PyTorch loop.

**How it showed.** An optimizer that counts its steps in an attribute was inside accelerate's wrapper. After 20 steps it had counted 21, and the weights differed from plain PyTorch's.

**Cause.** Only the outer optimizers' attributes were saved, and undone after the warm-up.

**Fix.** The `Inventory` has the wrapped optimizers too.

**Tests.** `test_the_count_of_a_wrapped_optimizer_is_that_of_the_updates`.

**Cost.** None. Earlier checkpoints lack the count, which then begins anew once more.

**Attack.** An independent test found that optimizers in a list were still missed (9c8-loop-5), and that the count changed the digests in a replay of an earlier release's steps (9c8-loop-7). Lists and dicts are searched now, and the count is saved outside the digest.
