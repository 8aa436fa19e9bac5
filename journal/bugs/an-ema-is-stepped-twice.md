# An EMA is stepped twice

Ids: 9c8-step-4. Found by the independent test of the PyTorch loop.

**How it showed.** An EMA knew the optimizer and had a `step()`, which `on_step` called. Its decay was squared.

**Cause.** It was taken for a scheduler. The guard against a second step compared the names of its tensors, and not their values.

**Fix.** Beside an `on_step`, an entry that is no `LRScheduler` and holds more than single numbers is refused until `schedulers=` says who steps it. The guard compares tensors too.

**Tests.** `test_stepped_once.py`.

**Cost.** Such a script must pass `schedulers=`. The tensors of a listed entry are read around `on_step` and the hooks.
