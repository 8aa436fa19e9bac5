# A run from the store takes over the wrong state

Ids: storage-6, storage-7, storage-20.

**How it showed.** After a submodule was renamed, `--from-store` trained from random weights, with status 0. Every rank got the last rank's
`state`. With another optimizer, the first update raised `KeyError` after its commit, and the run halted.

**Cause.** `State.inherit` took each shard by itself. It ignored what did not match, loaded each rank's entries over those before, and never looked at the optimizer's class.

**Fix.** `state/inheritance.py` sees all shards before it decides. Tensors of the model or of `state` that only one side has are refused by name.
A rank takes its own predecessor's entries if it holds the same part of the model, and otherwise only entries that were equal on all ranks.
The optimizer's state is dropped, with a warning, if its class differs or it lacks a key that the warm-up's update made.

**Tests.** `python/tests/test_from_store.py`.

**Cost.** A script that adds or drops a tensor on purpose needs `skip_checks("from-store")`. While it reads the origin, a host keeps each distinct
version of `state` in host memory. In a pipeline, a buffer that no stage has any more is not noticed.

**Attack.** The code was read, and only some of the original cases were run again. Only [the schedule](a-schedules-function-is-no-setting.md) showed faults.
