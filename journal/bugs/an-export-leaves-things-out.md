# An export leaves things out

Ids: storage-12.

**How it showed.** `export` exited 0 with none of the four tensors of a model whose submodule was named `optimizer`. With `--optimizer` it lacked a count of steps that was a Python `int`.

**Cause.** It told the model from the rest by two prefixes, and never read a shard's values. For the same reason it lacked the modules' extra state.

**Fix.** A tensor is the optimizer's only if it is named after a parameter of the same shard. The few names that would still be ambiguous are refused when the `Run`
is built. `--optimizer` copies each value into the metadata, and `convert` writes them into a DCP folder. Extra state that is a tensor has its name of the
`state_dict`. The command names what the file cannot have: other extra state, and copies that differ by rank.

**Tests.** Three in `crates/store/tests/suite/export.rs`, and `test_an_export_has_a_submodule_named_optimizer_and_what_is_no_tensor` in `python/tests/test_from_store.py`.

**Cost.** A model with a top-level submodule named `spareline` must rename it.
