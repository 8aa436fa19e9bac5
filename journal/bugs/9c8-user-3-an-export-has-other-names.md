# An export has other names than the `state_dict`

Ids: 9c8-user-3. Found by the independent test that ported real programs.

**How it showed.** Under Lightning Fabric each name began with `_forward_module.`, so nothing loaded.

**Cause.** Names came from the tree of modules, but a module may rename its tensors in `state_dict`.

**Fix.** Each worker reads the `state_dict` once, and its shards note each tensor's names there, which tensors are parameters, and which entries the state lacks. The export goes by that note.

**Tests.** `test_an_export_follows_the_state_dict`.

**Cost.** One call of `state_dict`. A checkpoint of an earlier version has no note, and exports as it did.

**Not taken.** Other names in the checkpoint itself would have changed the facts and the digests of stopped runs.
