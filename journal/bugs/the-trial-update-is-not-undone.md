# The warm-up's trial update is not undone

Ids: scripts-7.

**How it showed.** Without any fault, a rate in a tensor stayed constant, an optimizer's `_is_first` was false in the first real step, and a list of norms kept the trial's entry.

**Cause.** `param_groups` were restored with new tensors. Every private flag of an optimizer was taken for one of PyTorch's. Only tensors outside the optimizer's state were looked for.

**Fix.** `param_groups` are restored in place. PyTorch's flags are skipped by name, so all others are saved. An optimizer whose trial step changes numbers in its own lists, dicts or arrays is refused.

**Tests.** `RateInATensor`, `OptimizerWithAPrivateFlag` and `test_an_optimizer_that_keeps_a_list_is_refused` in `python/tests/test_state.py`.

**Cost.** An optimizer that fills a cache of numbers in its first step needs `skip_checks("optimizer-tensors")`.

**Attack.** An optimizer that counts [on its parameters or in a helper](more-of-an-updates-changes-were-not-saved.md) kept the trial's count, and [`load_state_dict` cut the script's aliases](a-restore-separates-what-shared-memory.md). Both are fixed.
