# An endless stream with persistent workers is refused

Ids: 9c8-epochs-1. Found by the independent test of the fixes for epochs and loaders.

**How it showed.** A dataset with a generator of its own was refused because it would repeat its first epoch, although it was endless, or `worker_init_fn` seeded it.

**Cause.** The check asked only whether a second `__iter__` gives other samples.

**Fix.** Without `epochs` or a length, the refusal waits until the first epoch ends. A loader with a `worker_init_fn` is accepted if its second epoch begins with another batch.

**Tests.** `test_a_count_of_epochs_in_persistent_workers_is_refused`, `test_persistent_workers_may_seed_a_dataset_for_each_epoch`.
