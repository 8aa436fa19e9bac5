# Context parallelism is taken for experts

Ids: known-29.

**How it showed.** FSDP2 sharded a model over two ranks, and ignored one parameter. The forward pass made an all-to-all, as Ulysses does. Each rank
got a batch of its own, and the run exited 0. So did a script that made the all-to-all before it called the model.

**Cause.** An all-to-all counted as expert parallelism if any parameter was not sharded like the rest. One outside FSDP2's forward pass counted as FSDP2's own.

**Fix.** The traffic cannot tell the two layouts apart, so Spareline no longer tries. An all-to-all or a send of floats among FSDP2's ranks, anywhere in the
pass, needs `data_parallel=`, unless the script has named that mesh dimension `ep` or `experts`.

**Tests.** `test_a_layout_that_looks_like_another_is_refused` in `python/tests/test_mesh.py`.

**Cost.** Expert parallelism over a process group without such a name needs one more argument.

**Attack.** Two holes were found and closed, each with a test in `test_mesh.py`. `examples/mesh.py --layout fsdp+ep` on two ranks was refused, because a mesh dimension
that spans all ranks has the default group, which lacks its name. The name is now also taken from the parameters' meshes. And with FSDP2 around the layers only, an all-gather or all-reduce
between them still passed for FSDP2's. Such traffic now counts if it comes from a module and also from the backward pass. Ranks that split a batch and exchange nothing in a module still cannot be told apart.
