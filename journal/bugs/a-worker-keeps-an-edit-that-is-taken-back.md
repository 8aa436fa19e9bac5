# A loader's worker keeps an edit that is taken back

Ids: soaks-f7. It is open.

**How it showed.** It was found by reading [the comparison of later loads](code-that-is-loaded-later-is-not-compared.md). In the test, a spawned worker imports an edited `collate_fn`, the file is put back, and a step commits on the edited batch.

**Cause.** The host reads the files after its warm-up and after a new worker's first loads. It does not know what the worker has read before that.

**Fix.** None has been tried, since the bug was found after the last change of the code. Each worker would have to send the digests of what it has loaded with its batches.
Comparing the files' times would be simpler, but would stop hosts after a mere `touch`.

**Tests.** `test_an_edit_that_a_worker_has_loaded_is_refused_although_taken_back` is expected to fail.
