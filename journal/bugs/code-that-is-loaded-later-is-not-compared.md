# Code that is loaded later is not compared

Ids: noise-f3. Open.

**How it showed.** A `collate_fn` was edited after the host had imported it. The loader's worker was started with `spawn`, imported the file again, and a step was trained on the edited batch.
By reading, the same holds for `forkserver`, for an import after the warm-up, for `importlib.reload`, and for stale bytecode of a module that is loaded before anybody watches.

**Cause.** A host compares what it has loaded itself, when it joins and when it is warm. Plain PyTorch trains such an edit too.

**Fix.** None. Two were designed, and neither was built. A worker that refuses an edit looks like a bad batch, so batches would be skipped in all groups.
Handing the host's text to its workers needs private parts of `multiprocessing` and `runpy`, and would silently give old code to a script that writes a module for its workers.

**Tests.** The expected failure `test_spawned_workers_do_not_load_an_edited_dataset`.
