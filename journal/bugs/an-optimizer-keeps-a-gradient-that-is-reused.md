# An optimizer keeps a gradient that is reused

Ids: scripts-15, gradients-3.

**How it showed.** With `state["previous"] = p.grad`, healthy hosts were evicted as corrupt. The run halted and blamed the loop, or ended with other weights than plain PyTorch's.

**Cause.** In an update, `grad` is a view of the exchange's buffer, which the next step overwrites.

**Fix.** After each update that runs code other than PyTorch's, every tensor of the optimizers' state, of `state` or of the buffers that lies in that buffer gets memory of its own.
It stays the same object. To lend copies in the first place would have cost every script with a hook a second gradient.

**Tests.** `OptimizerThatKeepsTheGradient` and `HookThatKeepsTheGradient` in `python/tests/test_state.py`.

**Cost.** Such an update looks at the address of each tensor of the state. A gradient that is kept outside the state has [its own fix](9c8-K32-a-kept-gradient-is-overwritten.md).

**Attack.** `p.grad.numpy()` in an optimizer's state gave wrong weights. A gradient in a buffer of a module in `state` halted the run, because only the view in its `state_dict` got new memory.
Both are fixed: see `OptimizerThatKeepsTheGradientAsAnArray` and `ModuleInTheStateThatKeepsTheGradient`.
