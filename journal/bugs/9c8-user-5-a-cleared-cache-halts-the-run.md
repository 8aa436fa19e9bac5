# Sampling with a KV cache halts the run

Ids: 9c8-user-5. Found by the independent test that ported real programs.

**How it showed.** An evaluation gave each layer a cache module and set it to `None` again. The run halted for changed modules.

**Cause.** PyTorch keeps the name in `_modules`, and the watch counted that `None` as a module.

**Fix.** It leaves `None` out.

**Tests.** `CacheModuleThatAnEvaluationSetsAndClears` in `test_plain_pytorch.py`.

**Cost.** None.
