# A batch ends host after host

Ids: gpu-1. gpu-a1 is open.

**How it showed.** On the fake GPU, one batch had a token beyond the vocabulary. Its device-side assert ended each host that took the slot, and the group
was out for the rest of the run. An `IndexError` in a `for` loop did the same on CPUs.

**Cause.** A batch was skipped only after a check, which needs a process that survives it. Nothing counted the processes that one batch had ended.

**Fix.** When a pass fails, the process asks its GPU for a pending assert, since the error may come from a later call and in cuBLAS's words. It then names the batch to its launcher, and exits
without asking for a check. The leader keeps the machines that were in the group at every such failure (`leader/fatal_batches.rs`), has spares replace them, and skips the batch when none is left.
[The guide](../../docs/BAD-DATA.md#batches-that-end-their-process) has the further conditions for other exceptions.

**Tests.** `test_a_batch_that_ends_its_process_is_skipped` in `python/tests/test_bad_data.py`, the case `gpu/token-batch` in `testing/bugs`, and
`a_batch_is_skipped_only_if_no_machine_and_no_outage_explains_its_failures`.

**Cost.** Such a batch ends two processes or more, and three or more if it is no assert or the group is sharded. The other groups repeat one pass at the skip. A new leader counts anew.

**Open.** A crash by a signal, an illegal address and a hang are not counted (gpu-a1). No report says which batch such a process had, and two unrelated kills must not cost a
sound one. No fix was tried. Without a spare, no second machine tries the batch.

**Attack.** Only by its author. The unit test has a faulty mate, a second host of the same machine, a late report, an outage, and an error that only new processes raise.
On the fake GPU, one host made its mate trip an assert on every batch. Three processes ended, that host was replaced, and nothing was skipped. A group of two ranks with one spare skipped its bad batch after three failures.
