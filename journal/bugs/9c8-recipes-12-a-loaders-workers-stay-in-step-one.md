# `run.current_step` does not advance in a loader's workers

Ids: 9c8-recipes-12. Found by the independent test of the clients and connectors.

**How it showed.** A `collate_fn` never ended its augmentation.

**Cause.** A worker has a copy of the run, and loads ahead for steps that nobody knows yet.

**Fix.** A read there raises an error that names two other ways.

**Test.** `test_a_loaders_worker_is_refused_the_current_step`.

**Cost, and what stays.** A worker that only printed the stale number is refused too.
