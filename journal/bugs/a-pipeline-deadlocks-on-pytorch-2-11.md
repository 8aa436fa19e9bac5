# A pipeline deadlocks on PyTorch 2.11

Ids: gradients-6.

**How it showed.** On the fake GPU, `Schedule1F1B` with activations of 256 KiB never committed a step.

**Cause.** That release's `batch_isend_irecv` makes a batch only if the group's type is exactly `ProcessGroup`, and Spareline's groups are of a subclass. Each rank's
send then waited for a receive that was queued behind its peer's own send. The tests had activations so small that a send ends at once.

**Fix.** `torch_compat.batch_sends` puts the batch around that function, also where it was imported by name. Before the loop, a batch's
results are recorded when the script has waited for the batch, and not when each receive is queued.

**Tests.** `test_a_pipeline_with_unbatched_sends_ends_under_the_oldest_pytorch`, and `test_sends_are_one_batch` in `python/tests/test_parallel.py`, which CI also runs on 2.11.

**Cost.** None.
