# A replayed step gets other statistics, buffers and weights

Ids: 9c8-core-1. Found by the independent test of the core.

**How it showed.** A pass gave its duration to `run.step(stats=...)`, and `on_step` decayed the weights by it. After a power cut, a replay computed the last step again and applied it under its old number, with other weights. A noisy buffer did the same.

**Cause.** A recomputed step counted as exact if its gradient had the logged hash. The loss, the statistics, the modes and the buffers travel in the same sum, and had no hash.

**Fix.** Each pass reports a second hash, of all those, and the log keeps it with the first. A difference is an impasse: the run waits for the stored sum, and otherwise trains the step again under a new number.
A stream's resume points are left out, since they are a cache and need not repeat. A step that an earlier release has logged has no second hash. It counts as exact only if the log has the digest after it, which then shows any difference.

**Tests.** `test_a_step_keeps_its_statistics_and_buffers_or_is_redone`, with a noisy statistic, buffer or loss, and with none. It reads a stream.

**Cost.** One more read of the buffers in each pass, and eight bytes for each group in a commit. A script with a measured time in `stats` can no longer recompute a step, so without the stored sum it is rolled back like one with noisy kernels.

**Not taken.** Folding all into the gradient's hash would have made every step of an earlier release's log look inexact.

**What is left.** The leader learns that statistics do not repeat only in a replay. So with `stored_sums = "off"` and exact kernels, it restores after `outage_s` where it would wait longer for paused hosts of a noisy run.
