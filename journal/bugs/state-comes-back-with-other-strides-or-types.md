# State comes back with other strides or types

Ids: storage-17, gradients-4, scripts-13.

**How it showed.** With an optimizer that keeps the result of `eigh` or `qr`, or with a `numpy.float32` in `state`, every new host was evicted as corrupt, and a restore halted the run.

**Cause.** A shard had neither strides nor numpy's types. A row-major matrix and a Python float round differently in the next update.

**Fix.** A shard notes each tensor's strides, outside its digest, so earlier shards still match theirs. They are restored for the optimizers' state, `state`, arrays,
buffers that the script assigns to, and parameters that an update has given new `data`. State that had its parameter's strides follows the parameter. `tree.encode` keeps a numpy scalar's type.

**Tests.** `ColumnMajorTensors` and `NumpyScalars` in `python/tests/test_state.py`.

**Cost.** An earlier run whose `state` or `param_groups` begin with a numpy scalar needs `--new-settings` once, which changes no value. A tensor whose elements share memory, as after `expand`, comes back dense.

**Attack.** Tensors that [shared memory](a-restore-separates-what-shared-memory.md) came back apart, and a named tuple as a plain one. Both are fixed, the second where the host has such a tuple in that place. [A `defaultdict`](a-defaultdict-comes-back-as-a-dict.md) is open.
