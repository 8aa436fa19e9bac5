# Gradients are matched to parameters by position

Ids: 9c8-public-1. Found by the independent test that restaged public bug reports.

**How it showed.** A model built its heads from a set. After a power cut the next job had another hash seed, applied the stored sum of step 11 to the wrong heads, and exited 0. Without a fault, two groups added different heads' gradients.

**Cause.** A sum has its gradients, modes and buffers in the model's order, and no names. Hosts compared their facts as a map, and checkpoints go by name, so nothing compared the order.

**Fix.** One `Inventory` lists the modules, parameters, buffers and optimizers, and the searches of `Buffers`, `Constants`, `Attributes` and `Extras` are gone. Each host reports the digest of its order with its settings. The leader logs it for each rank and refuses another, also under `--new-settings`. A run of an earlier release takes it from the first host that resumes it.

**Tests.** `test_another_order_or_another_unsaved_buffer_is_refused`, and `a_stored_run_takes_the_inventory_of_its_next_host`.

**Cost.** A script whose layers are reordered goes on only by `--from-store`. A module without tensors can be added only with `--new-settings`. `Settings` has a new field, in a message and in the log.

**Not taken.** Sorting by name would need no refusal. But buckets would no longer leave in the order of the backward pass, and the clipping norm would round otherwise, so stored runs would get other bits. A fact in the state would change the checksums of stored runs, and the leader never sees the facts of a sharded model.
